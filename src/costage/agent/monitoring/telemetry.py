"""What an agent measures at its own site."""

import asyncio
import contextlib
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from costage.agent.monitoring.job_rates import SAMPLE_INTERVAL, JobRates
from costage.agent.storage.reconciler import StorageReconciler
from costage.model.config import ClusterConfig, ProcessConfig, split_address
from costage.model.identity import Identity
from costage.model.units import format_size
from costage.protocol.api.monitoring_api import GetSiteTelemetry, SiteTelemetry, WorkerTotals
from costage.protocol.api.worker_api import WatchReservation
from costage.protocol.auth.pki import list_expiring_certificates
from costage.protocol.block.management import ServerStatus

MIN_FREE_SIZE = 500 * 10**6
"""Several of etcd's log files."""
_SAMPLE_COUNT = 3


class SiteMeter:
    def __init__(
        self,
        config: ClusterConfig,
        agent: ProcessConfig,
        reconciler: StorageReconciler,
        job_rates: JobRates,
        is_following: Callable[[], bool],
        list_slow_sites: Callable[[], tuple[str, ...]],
    ) -> None:
        self._list_slow_sites = list_slow_sites
        self._is_following = is_following
        self._config = config
        self._host = split_address(agent.address)[0]
        self._reconciler = reconciler
        self._job_rates = job_rates
        self._started_at = time.time()
        self._samples: list[tuple[float, dict[str, ServerStatus]]] = [(time.monotonic(), {})]

    async def run_forever(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL)
            self._job_rates.take_samples(time.time())
            self._samples = [*self._samples, (time.monotonic(), self._reconciler.get_statuses())][-_SAMPLE_COUNT:]

    def record_progress(self, identity: Identity, request: WatchReservation) -> None:
        if identity.job_id is not None and request.read_size is not None:
            totals = WorkerTotals(request.read_size)
            self._job_rates.record_progress(time.time(), identity.job_id, request.reader_id, totals)

    def _compute_rates(self, get_counters: Callable[[str, ServerStatus], Mapping[str, float]]) -> dict[str, float]:
        """Return the recent increase in a second of each counter, summed over the servers."""
        rates: defaultdict[str, float] = defaultdict(float)
        for name, status in self._reconciler.get_statuses().items():
            for sampled_at, statuses in self._samples[:-1]:
                if (earlier := statuses.get(name)) and earlier.inventory_id == status.inventory_id:
                    earlier_values = get_counters(name, earlier)
                    for key, value in get_counters(name, status).items():
                        rates[key] += (value - earlier_values.get(key, 0)) / (time.monotonic() - sampled_at)
                    break
        return rates

    def _check_host(self) -> Iterator[str]:
        yield from list_expiring_certificates(self._config.security_directory)
        for process in (*self._config.etcd, *self._config.brokers, *self._config.agents):
            if process.data_directory and split_address(process.address)[0] == self._host:
                with contextlib.suppress(OSError):
                    if (free_size := shutil.disk_usage(process.data_directory).free) < MIN_FREE_SIZE:
                        yield f"the disk of {process.name} has {format_size(free_size)} free"

    async def get_telemetry(self, identity: Identity, request: GetSiteTelemetry) -> SiteTelemetry:
        identity.require_admin()
        report, statuses = self._reconciler.build_report(), self._reconciler.get_statuses()
        return SiteTelemetry(
            started_at=self._started_at,
            server_rates={each.name: each.observed_rate for each in report.servers if each.observed_rate is not None},
            link_rates=report.link_rates,
            sent_sizes={name: status.sent_bytes for name, status in statuses.items()},
            sent_rates=self._compute_rates(lambda name, status: status.sent_bytes),
            received_rates=self._compute_rates(lambda name, status: status.received_site_bytes),
            pending_repair_count=report.pending_repair_count,
            jobs=self._job_rates.get_measurements(time.time()),
            worker_totals=self._job_rates.totals,
            busy_times={name: status.busy_time for name, status in statuses.items()},
            busy_fractions=self._compute_rates(lambda name, status: {name: status.busy_time}),
            host_warnings=list(self._check_host()),
            is_following=self._is_following(),
            server_releases={name: status.release for name, status in statuses.items()},
            slow_sites=self._list_slow_sites(),
        )
