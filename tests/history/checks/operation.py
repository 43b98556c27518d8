"""What the manual promises besides: documented errors only, no hang and no crash. Also that the run itself worked."""

import math

from tests.history.checks.availability import follows_token_end
from tests.history.checks.history import RECOVERY_TIME, Violation
from tests.history.scenario import CORRUPT_DATASET

OUTAGE_ERRORS = ("UnavailableError", "CostageTimeoutError", "CommandError", "GatewayError", "OSError")


def _is_error_expected(history, event):
    if event.kind == "fault":
        return "stores too few" in event.message  # The disk had no piece to corrupt.
    if event.error == "PathExistsError":
        return event.is_exclusive
    if event.error == "FileNotFoundError":
        return event.kind in ("stat", "remove", "job_result") or event.is_missing
    if event.kind == "job_stdout" and "was removed" in event.message:
        submitted_at = min(each.start for each in history.list_events("submit") if each.job == event.job)
        faults = history.list_faults(submitted_at, event.end, ("erase", "rollback", "destroy"))
        return any(name.startswith("agent-") for fault in faults for name in fault.targets)
    if event.error == "OutcomeUnknownError":
        return bool(history.list_replays(event.start, event.end))
    if event.error == "AbandonedWriteError" or (event.kind == "write" and follows_token_end(history, event)):
        return True
    if (event.kind, event.error) == ("reserve", "JobRefusedError") and event.dataset != CORRUPT_DATASET:
        statuses = [status for each in history.job_statuses.values() for status in each if status.name == event.name]
        return any(map(history.is_restored_status, statuses))
    is_partial = event.kind == "read_incomplete" or (event.kind == "job_result" and event.state != "completed")
    if is_partial and ("[Errno 5]" if event.interface == "mount" else "incomplete") in event.message:
        return True
    if event.error in ("JobRefusedError", "CommandError") and (event.is_oversized or event.dataset == CORRUPT_DATASET):
        return True
    is_outage = event.error in OUTAGE_ERRORS or (event.kind, event.error) == ("reserve", "ReservationRevokedError")
    is_outage = is_outage and event.kind not in ("client", "snapshot")
    return is_outage and (history.may_lack_broker(event.start, event.end) or history.is_ended_by_restore(event))


def check_errors(history):
    for event in history.events:
        is_suspect = "error" in event and event.kind != "read" and not _is_error_expected(history, event)
        if is_suspect and (event.site is None or not history.has_lost_host(event)):
            yield Violation(f"unexpected_{event.kind}_error", "no fault explains an error of this class", event)


def check_termination(history):
    for event in history.events:
        is_pending = "end" not in event and event.process.startswith("client") and event.kind != "read"
        if is_pending and history.find_kill_time(event) == math.inf:
            yield Violation("blocked_operation", "the operation did not return after all faults had ended", event)


def check_services(history):
    for event in history.list_events("service_exit"):
        if not history.list_faults(event.start - RECOVERY_TIME, event.end, ("full-disk",), event.name):
            yield Violation("service_crash", "the process exited by itself", event)
