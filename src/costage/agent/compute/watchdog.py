"""Follows the reports of one attempt's supervisors, and notices when one of them stops. Sans-I/O."""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from costage.model.jobs import MAX_USAGE_VALUE, Notice, NoticeKind, WorkerUsage
from costage.worker.report import REPORT_INTERVAL, SupervisorReport

_SUMMED_FIELDS = ("read_size", "wait_time", "fault_wait_time", "cpu_time", "run_time")
UNRESPONSIVE_CODE = "unresponsive"
MAX_MISSED_REPORT_COUNT = 5
"""A worker that gets no data is starved after this long, and a silent supervisor would not say so."""


def sum_usages(reports: Mapping[str, SupervisorReport], worker_count: int) -> tuple[WorkerUsage, ...]:
    """Return each worker's totals, over the supervisors that have run it in turn."""
    usages: dict[int, list[WorkerUsage]] = defaultdict(list)
    for rank in sorted(reports, key=lambda rank: (len(rank), rank)):
        for usage in reports[rank].usages:
            usages[usage.index].append(replace(usage, state="exited") if reports[rank].is_final else usage)
    results = []
    for index in sorted(usages.keys() & range(worker_count)):
        totals = {
            name: min(sum(getattr(usage, name) for usage in usages[index]), MAX_USAGE_VALUE) for name in _SUMMED_FIELDS
        }
        totals["peak_memory_size"] = max(usage.peak_memory_size for usage in usages[index])
        totals["rate"] = min(totals["read_size"] / totals["run_time"], MAX_USAGE_VALUE) if totals["run_time"] else 0.0
        results.append(replace(usages[index][-1], **totals))
    return tuple(results)


class Watchdog:
    def __init__(self) -> None:
        self._reports: dict[str, SupervisorReport] = {}
        self._missed_counts: dict[str, int] = {}

    def list_usages(self) -> list[WorkerUsage]:
        usages = (usage for report in self._reports.values() for usage in report.usages)
        return sorted(usages, key=lambda usage: usage.index)

    def list_silent_ranks(self) -> list[str]:
        """Return the ranks for which the latest `handle_reports` has issued a notice."""
        return [rank for rank, count in self._missed_counts.items() if count == MAX_MISSED_REPORT_COUNT]

    def handle_reports(self, reports: Mapping[str, SupervisorReport]) -> list[Notice]:
        """Return the new notices. Call it every `REPORT_INTERVAL`, with the readable reports by supervisor rank.

        It counts calls and not time, so a pause of the agent or of a shared file system revokes no job.
        """
        notices = []
        for rank, report in {**self._reports, **reports}.items():
            previous = self._reports.get(rank)
            notices += report.notices[len(previous.notices) if previous else 0 :]
            is_missed = previous and previous.sequence == report.sequence and not report.is_final
            self._missed_counts[rank] = self._missed_counts[rank] + 1 if is_missed else 0
            self._reports[rank] = report
            if self._missed_counts[rank] == MAX_MISSED_REPORT_COUNT:
                indexes = ", ".join(str(usage.index) for usage in report.usages)
                reason = (
                    f"the supervisor of worker {indexes} has not reported for "
                    f"{MAX_MISSED_REPORT_COUNT * REPORT_INTERVAL:g} s: it is suspended, or its machine has failed"
                )
                notices.append(Notice(NoticeKind.REVOKED, UNRESPONSIVE_CODE, reason))
        return notices
