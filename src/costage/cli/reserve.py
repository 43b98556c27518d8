"""`costage reserve`"""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from typing import Any

import click

from costage.cli._jobs import JobReporter, print_plan
from costage.cli._output import print_message
from costage.cli._submission import JobCommand, add_reserve_parameters, collect_dataset, report_submission
from costage.client.client import Client
from costage.client.job_spec import build_job_spec
from costage.client.jobs import Reservation
from costage.model.errors import CostageError, UsageError
from costage.model.jobs import NOTICE_PERIOD, JobKind, JobState

_FORWARDED_SIGNALS = (signal.SIGTERM, signal.SIGHUP)


def _stop_at_end(
    reservation: Reservation, reporter: JobReporter, process: subprocess.Popen[bytes], grace: float
) -> None:
    """Signal the command as a job's worker is signalled, if the reservation ends first."""
    with contextlib.suppress(CostageError):  # The release reports the error.
        for status in reservation.watch_status(interval=1.0):
            reporter.report_status(status)
        for timeout, send_signal in ((NOTICE_PERIOD, process.terminate), (grace, process.kill)):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout)
            send_signal()


def _run_command(arguments: list[str], reservation: Reservation, reporter: JobReporter, grace: float) -> int:
    with tempfile.NamedTemporaryFile("w", prefix="costage-token-") as token_file:
        print(reservation.storage_options["token"], file=token_file, flush=True)
        environment = {name: value for name, value in os.environ.items() if name != "BEARER_TOKEN"} | {
            "BEARER_TOKEN_FILE": token_file.name,
            "COSTAGE_SITE": reservation.storage_options["site"],
            "COSTAGE_JOB_ID": str(reservation.id),
        }
        # The terminal sends SIGINT to the command too, which decides what it means. Unlike SIG_IGN, exec resets this.
        signal.signal(signal.SIGINT, lambda *_: None)
        early_signals: list[int] = []
        for number in _FORWARDED_SIGNALS:
            signal.signal(number, lambda number, _: early_signals.append(number))
        process = subprocess.Popen(arguments, env=environment)
        for number in _FORWARDED_SIGNALS:
            signal.signal(number, lambda number, _: process.send_signal(number))
        for early_number in early_signals:
            process.send_signal(early_number)
        threading.Thread(target=_stop_at_end, args=(reservation, reporter, process, grace), daemon=True).start()
        exit_status = process.wait()
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.default_int_handler)
        return exit_status


@click.command("reserve", cls=JobCommand)
@add_reserve_parameters
def command(
    dataset: tuple[str, ...], files_from: str | None, worker_command: list[str], dry_run: bool, **options: Any
) -> int:
    """Reserve cache and bandwidth while COMMAND runs here, for workers that it starts elsewhere.

    COMMAND starts once DATASET is staged. Reads with the token in its $BEARER_TOKEN_FILE count against the
    reservation, so pass that file to the workers.

    \b
    Example:
      costage reserve /data/run1 --workers 20 --rate 50MB/s --time 1h -- snakemake --jobs 20
    """
    if not worker_command:
        raise click.UsageError("missing COMMAND: put it after '--', as in /data/run1 -- snakemake")
    if not shutil.which(worker_command[0]):
        raise UsageError(f"{worker_command[0]!r} is not an executable file, or not in PATH")
    client = Client()
    job = client.submit_spec(build_job_spec(JobKind.RESERVE, collect_dataset(dataset, files_from), **options), dry_run)
    if dry_run:
        print_plan(job.last_status)
        return 0
    report_submission(job.last_status, options)
    reporter = JobReporter(job)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if reporter.wait_for_start().state is not JobState.RUNNING:
            return 1
    except KeyboardInterrupt:
        reporter.report_status(job.cancel())
        raise
    finally:
        reporter.bars.close()
    reservation = Reservation(client.session, job.last_status, None)
    try:
        exit_status = _run_command(worker_command, reservation, reporter, client.session.config.grace_period)
    finally:
        reporter.report_status(status := reservation.release())
    if exit_status:
        cause = f"was killed by signal {-exit_status}" if exit_status < 0 else f"exited with status {exit_status}"
        print_message(f"{worker_command[0]} {cause}")
    return int(bool(exit_status) or status.state is not JobState.COMPLETED)
