"""`costage run`"""

import contextlib
import signal
import threading
from typing import Any

import click

from costage.cli._jobs import JobReporter, follow_logs, print_plan, relay_logs
from costage.cli._output import print_message
from costage.cli._submission import JobCommand, add_job_parameters, submit_job
from costage.client.jobs import Job
from costage.model.errors import AuthenticationError, CostageError, UnavailableError
from costage.model.jobs import JobState, RevokePolicy


def _report_until_end(job: Job, reporter: JobReporter) -> None:
    # The main thread reports errors and the final state, after the last line of output.
    with contextlib.suppress(CostageError):
        for status in job.watch_status(interval=1.0):
            if not status.state.is_final:
                reporter.report_status(status)
                reporter.bars.draw_bars(status)


@click.command("run", cls=JobCommand)
@add_job_parameters
@click.option("--prefix", is_flag=True, help="Start each line of output with its worker's index.")
def command(prefix: bool, **options: Any) -> int:
    """Run a job, and relay its workers' output. Ctrl-C cancels it.

    DATASET is a directory, a file, a quoted glob or a dataset name. In COMMAND, {files} expands to the worker's share
    as mounted paths, {file_list} to a file that lists them, and {index} to the worker's index. With {file}, COMMAND
    runs once a file. {urls}, {url_list} and {url} give root:// URLs instead. With --tasks, there is no DATASET.

    \b
    Example:
      costage run /data/run1 --workers 20 --rate 50MB/s --output histos.root -- ./analysis {files}
    """
    job = submit_job(**options)
    if options["dry_run"]:
        print_plan(job.last_status)
        return 0
    reporter = JobReporter(job)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if not reporter.wait_for_start().state.is_final:
            threading.Thread(target=_report_until_end, args=(job, reporter), daemon=True).start()
        relay_logs(
            follow_logs(job, defers_stdout=options["on_revoke"] == RevokePolicy.REQUEUE),
            prefix_lines=prefix,
            bars=reporter.bars,
        )
        status = job.wait()
    except (KeyboardInterrupt, BrokenPipeError):
        reporter.report_status(job.cancel())
        raise
    except AuthenticationError as error:
        raise AuthenticationError(f"{error}; job {job.id} continues: renew the token to wait for it") from None
    except UnavailableError as error:
        reporter.report_status(job.last_status)
        raise UnavailableError(f"the output of job {job.id} is incomplete: {error}") from None
    finally:
        reporter.bars.close()
    reporter.report_status(status)
    if status.state == JobState.COMPLETED and options["output"]:
        print_message(f"outputs are saved under /outputs/{status.user}/{status.id}/")
    return int(status.state != JobState.COMPLETED)
