"""Manages the block servers of other sites while their own agents are silent."""

from typing import Any

from msgspec.structs import replace

from costage.agent.storage.calls import CancelCall, StartCall
from costage.agent.storage.reconciler import StorageReconciler
from costage.model.config import ClusterConfig
from costage.model.state import ClusterState
from costage.protocol.api.service_api import AgentReply, AgentReport

_REMOTE_RATE_LIFETIME = 10.0


class MultiSiteReconciler(StorageReconciler):
    """The reconciler of the agent's own site, with a deputy for each site that the broker assigns to it.

    Copies run inside the block servers, so only management calls cross the link. Every call is idempotent, so the
    other site's agent may be running too.
    """

    def __init__(self, config: ClusterConfig, site: str, state: ClusterState) -> None:
        self._deputies: dict[str, StorageReconciler] = {}
        self._final_commands: list[StartCall | CancelCall] = []
        self._remote_rates: dict[str, float] = {}
        self._remote_rates_at = 0.0
        super().__init__(config, site, state)

    @property
    def has_pending_work(self) -> bool:
        return super().has_pending_work or any(deputy.has_pending_work for deputy in self._deputies.values())

    def handle_config(self, config: ClusterConfig) -> None:
        self._config = config
        super().handle_config(config)
        for deputy in self._deputies.values():
            deputy.handle_config(config)

    def handle_broker_reply(self, requested_at: float, reply: AgentReply) -> None:
        """`reply` answers the report that was sent at `requested_at`."""
        self.handle_broker_sequence(requested_at, reply.sequence)
        self.archive_gate.handle_archived_position(reply.epoch, reply.archived_sequence)
        self._remote_rates, self._remote_rates_at = reply.observed_rates, requested_at
        for site in [site for site in self._deputies if site not in reply.deputy_sites]:
            self._final_commands += self._deputies.pop(site).close()
        for site in reply.deputy_sites if self._surplus.is_synchronized else ():
            if site not in self._deputies:
                self._deputies[site] = StorageReconciler(self._config, site, self._state, is_deputy=True)
                self._deputies[site].defer_deletion = self.defer_deletion
                self._deputies[site].handle_synchronized()
            self._deputies[site].handle_broker_sequence(requested_at, reply.sequence)
            self._deputies[site].archive_gate.handle_archived_position(reply.epoch, reply.archived_sequence)

    def get_observed_rates(self) -> dict[str, float]:
        return self._remote_rates | super().get_observed_rates()

    def handle_reply(self, now: float, call_id: int, reply: Any) -> None:
        super().handle_reply(now, call_id, reply)
        for deputy in self._deputies.values():
            deputy.handle_reply(now, call_id, reply)

    def take_commands(self, now: float) -> list[StartCall | CancelCall]:
        if now > self._remote_rates_at + _REMOTE_RATE_LIFETIME:
            self._remote_rates = {}
        commands, self._final_commands = self._final_commands + super().take_commands(now), []
        return commands + [command for deputy in self._deputies.values() for command in deputy.take_commands(now)]

    def build_report(self) -> AgentReport:
        deputy_reports = tuple(deputy.build_report() for deputy in self._deputies.values())
        return replace(super().build_report(), deputy_reports=deputy_reports)
