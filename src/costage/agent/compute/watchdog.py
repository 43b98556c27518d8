"""Follows the reports of one attempt's supervisors, and notices when one of them stops. Sans-I/O."""

from collections.abc import Mapping

from costage.model.jobs import Notice, NoticeKind, WorkerUsage
from costage.worker.report import REPORT_INTERVAL, SupervisorReport

UNRESPONSIVE_CODE = "unresponsive"
MAX_MISSED_REPORT_COUNT = 5
"""A worker that gets no data is starved after this long, and a silent supervisor would not say so."""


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
