"""Selecting, describing and following jobs."""

import contextlib
import io
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import IO, Any

import click

from costage.cli._output import format_count, format_time, print_fields, print_message
from costage.cli._progress import JobProgressBars
from costage.client.client import Client
from costage.client.jobs import Job, describe_job
from costage.model.errors import CostageError, JobNotFoundError, QuotaExceededError
from costage.model.jobs import JobKind, JobState
from costage.model.units import format_duration, format_rate, format_size
from costage.protocol.api.job_api import JobView, LogChunk

MAX_LABELLED_JOB_COUNT = 10_000
MAX_BUFFERED_LINE_LENGTH = 2**20
"""A longer line waits for its end in a temporary file. On standard error, it is printed in parts."""
PROGRESS_INTERVAL = 1.0


def add_job_selection(function: Callable[..., Any]) -> Callable[..., Any]:
    """Add the parameters `references` and `label`, for `select_jobs`."""
    function = click.option("--label", help="Select your jobs with this label.")(function)
    return click.argument("references", metavar="[JOB]...", nargs=-1)(function)


def select_jobs(references: Sequence[str], label: str | None, label_states: Iterable[JobState] = JobState) -> list[Job]:
    """Return the jobs that `references` name, or the jobs with `label` that are in one of `label_states`."""
    if bool(references) == (label is not None):
        raise click.UsageError("expected either job ids or names, or --label")
    client = Client()
    if references:
        return [client.get_job(reference) for reference in references]
    user = client.get_identity().user
    jobs = client.list_jobs(user=user, label=label, include_finished=True, limit=MAX_LABELLED_JOB_COUNT)
    if len(jobs) >= MAX_LABELLED_JOB_COUNT:
        raise QuotaExceededError(f"the label {label!r} selects {MAX_LABELLED_JOB_COUNT} jobs or more: give job ids")
    if not jobs:
        raise JobNotFoundError(f"{user} has no job with the label {label!r}")
    return sorted((job for job in jobs if job.last_status.state in label_states), key=lambda job: job.id)


def format_resources(status: JobView) -> str:
    if status.kind == JobKind.STAGE:
        return ""
    workers = format_count(status.worker_count, "worker")
    rate = f" at {format_rate(status.rate)} each" if status.rate else ""
    return f"{workers}{rate}, for up to {format_duration(status.time_limit)}"


def format_dataset_size(status: JobView) -> str:
    if not status.rate:
        return format_count(status.task_count, "task")
    if not status.file_count:
        return f"files unknown until after job {', '.join(map(str, status.after))}"
    counts = {"secondary": status.secondary_file_count, "excluded": status.excluded_file_count}
    details = "".join(f", {count} {name}" for name, count in counts.items() if count)
    return f"{format_count(status.file_count, 'file')}{details}, {format_size(status.total_size)}"


def format_dataset(status: JobView) -> str:
    return f"{status.dataset} ({format_dataset_size(status)})" if status.rate else "none"


def format_estimated_start(status: JobView) -> str:
    if status.state not in (JobState.QUEUED, JobState.ADMITTED):
        return ""
    if status.estimated_start is None:
        return "unknown"
    delay = round(status.estimated_start - time.time())
    return f"{format_time(status.estimated_start)} ({f'in {format_duration(delay)}' if delay > 0 else 'now'})"


def format_sources(status: JobView) -> str:
    return ", ".join(f"{format_size(size)} from {site}" for site, size in status.source_sizes.items())


def print_plan(status: JobView) -> None:
    print_fields(
        {
            "dataset": format_dataset(status),
            "site": status.site,
            "resources": format_resources(status),
            "recall from tape": format_size(status.recall_size),
            "reads": format_sources(status),
            "reason": status.reason,
            "estimated start": format_estimated_start(status),
        }
    )


class JobReporter:
    """Reports each new state, reason and notice of a job on standard error, once."""

    def __init__(self, job: Job) -> None:
        self.bars = JobProgressBars()
        self._job = job
        self._reported_key: tuple[object, ...] = ()
        self._reported_notices: set[object] = set()
        self._lock = threading.Lock()
        self._has_reported_end = False

    def wait_for_start(self) -> JobView:
        return self._follow_until(lambda state: state == JobState.RUNNING, None)

    def wait_for_end(self, timeout: float | None = None) -> JobView:
        with contextlib.closing(self.bars):
            return self._follow_until(lambda state: state.is_final, timeout)

    def report_status(self, status: JobView) -> None:
        """Thread-safe. An earlier status that arrives after the final one is ignored."""
        with self._lock, self.bars.hide_bars():
            if not self._has_reported_end:
                self._has_reported_end = status.state.is_final
                self._print_changes(status)

    def _print_changes(self, status: JobView) -> None:
        for notice in status.notices:
            if notice not in self._reported_notices and notice.reason != status.reason:
                print_message(f"job {status.id} notice ({notice.kind}): {notice.reason}")
            self._reported_notices.add(notice)
        key = (status.state, status.reason_code, status.attempt)
        if key != self._reported_key:
            self._reported_key = key
            estimate = status.estimated_start and status.kind != JobKind.STAGE and format_estimated_start(status)
            print_message(describe_job(status) + (f"; estimated start {estimate}" if estimate else ""))

    def _follow_until(self, is_reached: Callable[[JobState], bool], timeout: float | None) -> JobView:
        for status in self._job.watch_status(timeout, PROGRESS_INTERVAL):
            self.report_status(status)
            if is_reached(status.state) or status.state.is_final:
                break
            self.bars.draw_bars(status)
        return status


def follow_logs(job: Job, *, defers_stdout: bool = False) -> Iterator[LogChunk]:
    """Yield the job's logs until its end, and raise if they hold the standard output of two runs of a share.

    With `defers_stdout`, that of each share's last run follows at the end instead.
    """
    log_names: dict[int, set[str]] = {}
    for chunk in job.read_logs(follow=True):
        if chunk.stream == "stdout":
            if defers_stdout:
                continue
            log_names.setdefault(chunk.process_index, set()).add(chunk.log_name)
        yield chunk
    if defers_stdout:
        yield from (chunk for chunk in job.read_logs() if chunk.stream == "stdout")
    for index in (index for index, names in log_names.items() if len(names) > 1):
        raise CostageError(
            f"worker {index} ran again, so this standard output repeats some of its lines: "
            f"`costage logs {job.id}` prints each once"
        )


def relay_logs(chunks: Iterable[LogChunk], *, prefix_lines: bool, bars: JobProgressBars | None = None) -> None:
    """Copy the workers' output to the same streams of this process, never mixing two workers in a line."""
    streams = {"stdout": sys.stdout.buffer, "stderr": sys.stderr.buffer}
    partial_lines: dict[tuple[str, int], IO[bytes]] = {}
    unterminated_workers: dict[str, int] = {}

    def write_lines(stream: str, worker_index: int, data: bytes) -> None:
        if not data:
            return
        if prefix_lines:
            prefix = b"[%d] " % worker_index
            data = b"".join(prefix + line for line in data.splitlines(keepends=True))
            if unterminated_workers.get(stream) == worker_index:
                data = data.removeprefix(prefix)
        if unterminated_workers.pop(stream, worker_index) != worker_index:
            data = b"\n" + data
        if not data.endswith(b"\n"):
            unterminated_workers[stream] = worker_index
        with bars.hide_bars() if bars and streams[stream].isatty() else contextlib.nullcontext():
            streams[stream].write(data)
            streams[stream].flush()

    def buffer_data(key: tuple[str, int], data: bytes) -> None:
        if key not in partial_lines:
            partial_lines[key] = tempfile.SpooledTemporaryFile(MAX_BUFFERED_LINE_LENGTH)  # noqa: SIM115
        partial_lines[key].write(data)

    def write_buffer(key: tuple[str, int], ending: bytes = b"") -> None:
        with partial_lines.pop(key, io.BytesIO()) as buffer:
            remaining_size = buffer.tell()
            buffer.seek(0)
            for _ in range(remaining_size // MAX_BUFFERED_LINE_LENGTH):
                write_lines(*key, buffer.read(MAX_BUFFERED_LINE_LENGTH))
            write_lines(*key, buffer.read() + ending)

    try:
        for chunk in chunks:
            key = chunk.stream, chunk.process_index
            if end := chunk.data.rfind(b"\n") + 1:
                write_buffer(key, chunk.data[:end])
            buffer_data(key, chunk.data[end:])
            if chunk.stream == "stderr" and partial_lines[key].tell() > MAX_BUFFERED_LINE_LENGTH:
                write_buffer(key)
    finally:
        if bars:
            bars.close()
        for key in sorted(partial_lines):
            write_buffer(key)
        if "stderr" in unterminated_workers:
            print(file=sys.stderr)
