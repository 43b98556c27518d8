"""A model of the clients that save a job's outputs, and remove them after its end as the benchmark's users do."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

from benchmarks.simulation.network import NetworkModel, Transfer
from costage.model.config import ClusterConfig
from costage.model.errors import QuotaExceededError, UnavailableError, UploadExpiredError
from costage.model.identity import Identity
from costage.model.jobs import JobPlan
from costage.model.state import ClusterState
from costage.protocol.api.upload_api import CommitUpload, ReserveUpload, UploadSpec
from costage.protocol.api.user_api import RemoveOutput


class OutputModel:
    def __init__(
        self, config: ClusterConfig, state: ClusterState, network: NetworkModel, call: Callable[[Any, Identity], Any]
    ) -> None:
        self._config, self._state, self._network, self._call = config, state, network, call
        self.uses_space = True
        """Without it, outputs take only link and disk time."""
        self.is_save_delayed: Callable[[], bool] = lambda: False
        """Whether a save waits for one more step."""
        self.errors: dict[int, str] = {}
        """By job id, why a save was refused."""
        self._upload_ids = map(str, itertools.count())
        self._waiting_saves: list[tuple[str, JobPlan, int, Callable[[], None]]] = []
        self._paths: defaultdict[int, list[str]] = defaultdict(list)

    def save_output(self, plan: JobPlan, size: int, on_completion: Callable[[], None]) -> None:
        self._waiting_saves.append((next(self._upload_ids), plan, size, on_completion))

    def _reserve_sites(self, upload_id: str, plan: JobPlan, size: int) -> list[str]:
        if not self.uses_space:
            sites = sorted({server.site for server in self._config.servers})
            return sorted(sites, key=partial(self._config.get_distance, plan.site))[:2]
        identity = Identity(self._state.jobs[plan.job_id].user, job_id=plan.job_id, attempt=plan.attempt)
        spec = UploadSpec(upload_id, f"/outputs/{identity.user}/output{upload_id}", size, False, plan.site)
        replicas = self._call(ReserveUpload(spec), identity).replicas
        self._call(CommitUpload(spec, "adler32:1", True, replicas), identity)
        self._paths[plan.job_id].append(spec.path)
        return [replica.site for replica in replicas]

    def send_requests(self) -> None:
        saves, self._waiting_saves = self._waiting_saves, []
        for save in saves:
            upload_id, plan, size, on_completion = save
            if self.is_save_delayed():
                self._waiting_saves.append(save)
                continue
            try:
                first_site, second_site = self._reserve_sites(upload_id, plan, size)
            except QuotaExceededError as error:
                self.errors[plan.job_id] = str(error)
                continue
            except UnavailableError:
                self._waiting_saves.append(save)
                continue
            except UploadExpiredError:
                self.save_output(plan, size, on_completion)
                continue
            self._network.writes[plan.site, first_site].append(Transfer(size, lambda: None, plan.job_id))
            self._network.writes[plan.site, second_site].append(Transfer(size, on_completion, plan.job_id))
        for job_id in [job_id for job_id in self._paths if self._state.job_statuses[job_id].state.is_final]:
            for path in self._paths.pop(job_id):
                self._call(RemoveOutput(path), Identity(self._state.jobs[job_id].user))
