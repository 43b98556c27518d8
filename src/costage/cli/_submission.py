"""The parameters that `run`, `submit` and `stage` share."""

from collections.abc import Callable, Sequence
from typing import Any

import click

from costage.cli._file_list import read_file_list
from costage.cli._files import allow_incomplete_option, complete_path
from costage.cli._jobs import JobReporter, format_dataset_size, print_plan
from costage.cli._output import print_json, print_message
from costage.client.client import Client
from costage.client.jobs import Job
from costage.model.jobs import JobKind, JobState, RevokePolicy
from costage.model.units import format_duration, format_rate
from costage.protocol.api.job_api import JobView

_Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]


def _combine_decorators(*decorators: _Decorator) -> _Decorator:
    def apply_decorators(function: Callable[..., Any]) -> Callable[..., Any]:
        for decorator in reversed(decorators):
            function = decorator(function)
        return function

    return apply_decorators


wait_option = click.option("--wait", is_flag=True, help="Wait for the job to end; exit with 0 only if it completed.")
resumable_option = click.option(
    "--resumable", is_flag=True, help="Let a task run again after it has changed a shared directory or an older output."
)
add_dataset_parameters = _combine_decorators(
    click.argument("dataset", nargs=-1, shell_complete=complete_path),
    click.option(
        "--files-from", metavar="LIST", help="Read the dataset's paths from a text file; - is standard input."
    ),
)
add_stage_parameters = _combine_decorators(
    add_dataset_parameters,
    click.option("--site", metavar="SITE", help="A site, or 'any' to let the broker choose. Default: your own."),
    click.option("--name", help="A name, unique among your jobs. Submitting it again creates no second job."),
    click.option("--label", help="Group jobs for queue, wait, cancel and retry."),
    click.option(
        "--after", metavar="JOB", multiple=True, help="Wait until this job has completed, and resolve the dataset then."
    ),
    allow_incomplete_option,
    click.option("--dry-run", is_flag=True, help="Print the plan and the estimated start, and submit nothing."),
)
add_reserve_parameters = _combine_decorators(
    add_stage_parameters,
    click.option(
        "--secondary",
        metavar="DATASET",
        multiple=True,
        shell_complete=complete_path,
        help="Stage and reserve these files too, such as calibrations. They do not enter {files}.",
    ),
    click.option("--workers", type=int, metavar="N", help="The number of workers."),
    click.option("--rate", metavar="RATE", help="The read rate of each worker, such as 50MB/s."),
    click.option(
        "--read-fraction", type=float, metavar="FRACTION", help="The part of each file that a scan reads, such as 0.2."
    ),
    click.option("--time", metavar="DURATION", help="The time limit, such as 30m or 1h30m."),
    click.option(
        "--on-revoke",
        type=click.Choice([policy.value for policy in RevokePolicy]),
        help="What follows a revocation notice. Default: stop.",
    ),
)
add_job_parameters = _combine_decorators(
    add_reserve_parameters,
    click.option(
        "--files-per-task",
        type=int,
        metavar="N",
        help="Run the command once for each N files, as soon as they are ready. --workers is then the most at once.",
    ),
    click.option("--tasks", type=int, metavar="N", help="Run the command N times, without a dataset."),
    click.option(
        "--output",
        metavar="GLOB",
        multiple=True,
        help="Save each task's matching files under /outputs/USER/JOB/INDEX/, and drop its other files.",
    ),
    click.option("--optional-output", metavar="GLOB", multiple=True, help="Like --output, but may match nothing."),
    click.option(
        "--shared-directory",
        is_flag=True,
        help="Run tasks in this directory itself, instead of private copies, to share a log, a lock or a database.",
    ),
    resumable_option,
    click.option("--output-size", metavar="SIZE", help="The space to reserve for all of the job's outputs."),
    click.option("--processes", type=int, metavar="N", help="Start N processes that run the workers as threads."),
    click.option("--cpus", type=int, metavar="N", help="The CPUs of each worker."),
    click.option("--memory", metavar="SIZE", help="The memory of each worker, such as 2GB."),
)


class JobCommand(click.Command):
    """Passes everything after `--` to the callback as `worker_command`."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        separator_index = args.index("--") if "--" in args else len(args)
        remaining_arguments = super().parse_args(ctx, args[:separator_index])
        ctx.params["worker_command"] = args[separator_index + 1 :]
        return remaining_arguments

    def collect_usage_pieces(self, ctx: click.Context) -> list[str]:
        return ["DATASET...", "[OPTIONS]", "--", "COMMAND", "[ARGUMENT]..."]


def collect_dataset(dataset: Sequence[str], files_from: str | None) -> list[str]:
    if not dataset and files_from is None:
        raise click.UsageError("missing DATASET: expected a path, a glob, a dataset name or --files-from")
    return [*dataset, *(read_file_list(files_from) if files_from is not None else ())]


def submit_job(dataset: Sequence[str], files_from: str | None, worker_command: list[str], **options: Any) -> Job:
    if not worker_command:
        raise click.UsageError("missing COMMAND: put it after '--', as in /data/run1 -- ./analysis {files}")
    has_dataset = options["tasks"] is None or dataset or files_from is not None
    job = Client().submit(collect_dataset(dataset, files_from) if has_dataset else None, worker_command, **options)
    if not options["dry_run"]:
        report_submission(job.last_status, options)
    return job


def report_submission(status: JobView, options: dict[str, Any]) -> None:
    if status.repetition_note:
        return  # The client has logged the note.
    values = {"site": status.site}
    if status.kind != JobKind.STAGE and (status.file_count or not (status.dataset or status.after)):
        values["workers"] = str(status.worker_count)
        values |= {"rate": format_rate(status.rate)} if status.dataset else {}
        values["time"] = format_duration(status.time_limit)
    defaults = " ".join(f"--{name} {value.replace(' ', '')}" for name, value in values.items() if options[name] is None)
    suffix = f"; defaults: {defaults}" if defaults else ""
    print_message(f"job {status.id} submitted: {format_dataset_size(status)}{suffix}")


def finish_submission(job: Job, *, dry_run: bool, wait: bool, as_json: bool) -> int:
    """Print the plan, the id or the status of a submitted job, and return the exit status."""
    status = job.last_status
    if dry_run:
        (print_json if as_json else print_plan)(status)
        return 0
    if not as_json:
        click.echo(job.id)
    if wait:
        status = JobReporter(job).wait_for_end()
    if as_json:
        print_json(status)
    return int(wait and status.state != JobState.COMPLETED)
