"""Promise 3, at the submitters: jobs are neither lost nor duplicated, and their states are true and explained."""

import re
from collections import Counter

from tests.history.checks.history import CLOCK_TOLERANCE, FINAL_STATES, Violation, group_by
from tests.history.content import compute_expected_digest
from tests.history.scenario import CORRUPT_DATASET

DEADLINE_TOLERANCE = 2.0
COMPUTE_LOSS_KINDS = ("destroy", "power-loss", "erase", "rollback", "full-disk")
"""On an agent's host, these faults take the workers or their directories."""


def check_submissions(history):
    submissions = history.list_events("submit", "reserve")
    acknowledged = [submission for submission in submissions if submission.has_succeeded]
    pairs = {(each.name, each.job): each for each in acknowledged}
    pairs |= {(each.name, each.id): each for statuses in history.job_statuses.values() for each in statuses}
    name_counts, id_counts = Counter(name for name, _ in pairs), Counter(job_id for _, job_id in pairs)
    for (name, job_id), event in pairs.items():
        if name_counts[name] > 1 or id_counts[job_id] > 1:
            yield Violation("duplicate_job", f"the name {name} and the id {job_id} do not identify one job", event)
    for listing in [each for each in history.list_events("list_jobs") if each.has_succeeded][-1:]:
        listed_ids = {status["id"] for status in listing.statuses}
        for submission in acknowledged:
            if submission.end < listing.start - CLOCK_TOLERANCE and submission.job not in listed_ids:
                yield Violation("lost_job", "the final listing lacks this acknowledged job", submission)
    for event in history.list_events("status", "cancel", "release"):
        if event.error == "JobNotFoundError":
            yield Violation("lost_job", "the job's submission had been acknowledged", event)
    for submission in submissions:
        if submission.is_oversized and submission.has_succeeded:
            yield Violation("not_refused", "the job needs more slots than any site has", submission)
        elif submission.error == "JobRefusedError" and not re.search(r"\d", submission.message):
            yield Violation("missing_reason", "the refusal has no numbers", submission)


def check_statuses(history):
    retried_attempts = {(each.job, each.attempt) for each in history.list_events("job_retry")}
    for job_id, statuses in history.job_statuses.items():
        for status in statuses:
            has_reason = status.reason_code and re.search(r"\d", status.reason)
            if status.state in ("queued", "refused", "revoked") and not has_reason:
                yield Violation("missing_reason", "expected a reason code, and a reason with numbers", status)
                break
        final = history.find_final_status(job_id)
        has_ended = any(each.state in FINAL_STATES and each.attempt >= statuses[-1].attempt for each in statuses)
        if not has_ended and history.list_events("list_jobs"):
            yield Violation("unfinished_job", "the job did not end after all faults had ended", statuses[-1])
        if final is None:
            continue
        latest = final
        for status in statuses:
            if history.list_replays(latest.start, status.end) and history.is_restored_status(status):
                final = latest = status
            if status.attempt < latest.attempt and status.start > latest.end + CLOCK_TOLERANCE:
                yield Violation("final_state_changed", f"the job had reached attempt {latest.attempt}", status)
                break
            latest = status if status.attempt > latest.attempt else latest
            is_retried = (job_id, final.attempt) in retried_attempts
            if is_retried and final.state in ("failed", "revoked") and status.attempt > final.attempt:
                final = status if status.state in FINAL_STATES else final
            elif status.start > final.end + CLOCK_TOLERANCE and status.state != final.state:
                description = f"the job had been {final.state} {status.start - final.end:.1f} s earlier"
                yield Violation("final_state_changed", description, status)
                break


def check_start_deadlines(history):
    for statuses in history.job_statuses.values():
        deadlines = {}
        for status in statuses:
            # A revocation under `--on-revoke requeue` or `continue` ends the booking that the deadline belongs to.
            booking = status.attempt, len(status.notices)
            if status.state == "admitted" and status.start_deadline:
                deadlines.setdefault(booking, status.start_deadline + DEADLINE_TOLERANCE)
            if booking not in deadlines:
                continue
            deadline = deadlines[booking]
            is_overdue = status.state == "admitted" and status.start > deadline
            if (status.started_at or 0) > deadline or (
                is_overdue and not history.may_lack_broker(status.start, status.end)
            ):
                yield Violation("missed_deadline", "the job passed its start deadline without a revocation", status)
                break


def _has_release_timed_out(history, job_id):
    """Only the agent of a reservation's site may know of a failed read, so a release without it fails the job."""
    return any(
        release.job == job_id
        and release.end - release.start >= history.scenario.server_lost_timeout
        and history.list_failures(release.start, release.end)
        for release in history.list_events("release")
    )


def _is_failure_explained(history, submission, status, workers):
    if status.reason_code == "restored":
        return history.is_restored_status(status)
    if "may know of a failed read" in status.reason and _has_release_timed_out(history, status.id):
        return True
    if submission.dataset == CORRUPT_DATASET or (submission.behavior or {}).get("should_crash"):
        return True
    if (submission.behavior or {}).get("should_fail_once") and status.reason.endswith("exit status 7"):
        return True
    events = [event for worker in workers for event in history.process_events[worker.process]]
    # Saving an output needs two sites and a broker.
    if any(event.kind == "write" and event.error for event in events):
        return True
    if any(event.kind == "job_output" and history.list_failures(event.start, status.end) for event in events):
        return True
    if submission.module == "digest_worker" and history.list_failures(status.started_at or status.end, status.end):
        return True
    agent = history.get_agent(status.site) if status.site in history.scenario.slots else None
    return bool(history.list_faults(submission.start, status.end, COMPUTE_LOSS_KINDS, agent))


def _check_outcome(history, submission, status, workers):
    options = submission.options or {}
    policy = options.get("on_revoke", "stop")
    run_counts = Counter(worker.index for worker in workers)
    stopped_counts = Counter(notice["task_index"] for notice in status.notices if notice["kind"] == "task_revoked")
    if max((run_counts - stopped_counts).values(), default=0) > (status.attempt + 1 if policy == "requeue" else 1) or (
        max(run_counts.values(), default=0) > status.attempt + 1
    ):
        yield Violation("repeated_launch", f"the runs of each worker index are {dict(run_counts)}", status)
    if status.state == "completed" and submission.behavior and submission.module != "digest_worker":
        finished_indexes = {worker.index for worker in workers if worker.is_finished}
        if finished_indexes != set(range(options["workers"])):
            description = f"of {options['workers']} workers, only {sorted(finished_indexes)} read all their data"
            yield Violation("false_completion", description, status)
    if status.state == "failed" and not _is_failure_explained(history, submission, status, workers):
        yield Violation("unexplained_failure", "the job's input, workers and host were intact", status)
    if status.state == "cancelled" and all(each.job != status.id for each in history.list_events("cancel")):
        if submission.kind != "reserve":
            yield Violation("unexplained_failure", "no client cancelled the job", status)
    elif submission.must_complete and status.state != "completed":
        yield Violation("leaked_reservation", "a job for all slots of an idle site did not complete", status)


def check_outcomes(history):
    workers = group_by(history.workers.values(), "job")
    submissions = group_by(history.list_events("submit", "reserve"), "name")
    for job_id, statuses in history.job_statuses.items():
        if statuses[-1].state in FINAL_STATES:
            status = history.find_final_status(job_id)
            yield from _check_outcome(history, submissions[status.name][0], status, workers[job_id])


def check_results(history):
    """A job's directory has the digest of each input once. Only that of an unfinished job may be refused or absent."""
    for result in history.list_events("job_result", "job_stdout"):
        if result.has_succeeded or (result.state, result.error) == ("completed", "FileNotFoundError"):
            paths, lines = history.scenario.list_files(result.dataset), Counter(result.lines)
            expected = Counter(f"{path} {compute_expected_digest(path)}" for path in paths)
            if lines != expected:
                rule = "wrong_result" if result.state == "completed" else "partial_result"
                yield Violation(rule, f"it lacks {[*(expected - lines)]}, and adds {[*(lines - expected)]}", result)


def check_slots(history):
    """Workers that continue after a revocation keep their slots, so every worker counts."""
    for site, workers in group_by([each for each in history.workers.values() if not each.is_external], "site").items():
        ends = []
        for worker in workers:
            ends = [end for end in ends if end > worker.start] + [history.last_record_times[worker.process]]
            if len(ends) > history.scenario.slots[site]:
                description = f"{len(ends)} workers ran in the {history.scenario.slots[site]} slots of {site}"
                yield Violation("oversubscribed_slots", description, worker)
