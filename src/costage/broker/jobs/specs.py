"""Validates a job's specification and chooses its defaults."""

import math
from collections.abc import Callable

import msgspec

from costage.broker.context import BrokerContext
from costage.broker.jobs.datasets import JobFiles, summarize_dataset
from costage.broker.names.quotas import get_output_quota
from costage.model.config import ClusterConfig
from costage.model.errors import JobRefusedError, QuotaExceededError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import ANY_SITE, Job, JobKind, JobSpec, intern_file_ids
from costage.model.paths import get_job_output_directory
from costage.model.shares import list_placeholder_forms
from costage.model.tasks import MAX_TASK_COUNT
from costage.model.units import format_size
from costage.protocol.api.job_api import SubmitJob

DEFAULT_WORKER_COUNT = 20
DEFAULT_RATE = 50e6
MIN_DEFAULT_TIME_LIMIT = 3600.0
MAX_WORKER_COUNT = 100_000
MAX_JOINT_FILE_COUNT = 100_000
"""Without `files_per_task`, all files are staged and pinned at once, and a plan may name the source of each."""
_UNRESERVED_RATE = 1.0
"""That of a job without a dataset. It books no bandwidth, but a rate of 0 would mean a revocation."""
MAX_TIME_LIMIT = 365 * 86400.0
MAX_NAME_LENGTH = 256
MAX_DEPENDENCY_COUNT = 1000
MAX_COMMAND_SIZE = 512 * 1024
"""The limit on everything in a specification but its datasets."""


def validate_spec(spec: JobSpec) -> None:
    for name, value, limit in (
        ("worker count", spec.worker_count, MAX_WORKER_COUNT),
        ("process count", spec.process_count, spec.worker_count or MAX_WORKER_COUNT),
        ("number of files per task", spec.files_per_task, 2**31),
        ("task count", spec.task_count, MAX_TASK_COUNT),
        ("rate in bytes per second", spec.rate, 1e15),
        ("time limit in seconds", spec.time_limit, MAX_TIME_LIMIT),
        ("pin duration in seconds", spec.pin_duration, MAX_TIME_LIMIT),
        ("CPU count", spec.cpu_count, 2**16),
        ("memory size in bytes", spec.memory_size, 2**60),
        ("output size in bytes", spec.output_size or None, 2**60),
    ):
        if value is not None and not 1e-3 <= value <= limit:
            raise UsageError(f"invalid {name} {value:.12g}: expected a positive number of at most {limit:.12g}")
    if spec.read_fraction is not None and not 1e-3 <= spec.read_fraction <= 1:
        raise UsageError(f"invalid read fraction {spec.read_fraction:g}: expected a number from 0.001 to 1")
    if spec.files_per_task and (spec.process_count or spec.kind is not JobKind.COMPUTE):
        option = "--tasks" if spec.task_count else "--files-per-task"
        raise UsageError(f"{option} needs a command, and one process a worker: omit --processes")
    if spec.pin_duration and spec.kind is not JobKind.STAGE:
        raise UsageError(f"--pin is an option of stage, not of a {spec.kind} job")
    if spec.task_count and (spec.dataset or spec.secondary or spec.rate or spec.read_fraction):
        raise UsageError(
            "a job with --tasks reserves no files: omit the dataset, --secondary, --rate and --read-fraction"
        )
    if spec.task_count and list_placeholder_forms(spec.command) - {"index"}:
        raise UsageError("a job with --tasks has no files: its only placeholder is {index}")
    if not (spec.task_count or spec.dataset):
        raise UsageError("the job has neither a dataset nor --tasks")
    for name, text in (("name", spec.name), ("label", spec.label)):
        if text is not None and not (0 < len(text) <= MAX_NAME_LENGTH and text.isprintable()):
            raise UsageError(f"invalid job {name} {text[:40]!r}: expected 1 to {MAX_NAME_LENGTH} printable characters")
    if spec.name and spec.name.isdecimal():
        raise UsageError(f"invalid job name {spec.name!r}: a number would be taken for a job id")
    if len(spec.after) > MAX_DEPENDENCY_COUNT:
        raise UsageError(f"--after names {len(spec.after)} jobs, above the limit of {MAX_DEPENDENCY_COUNT}")
    for pattern in spec.all_output_globs:
        if not pattern or pattern.startswith("/") or ".." in pattern.split("/"):
            raise UsageError(f"invalid output pattern {pattern!r}: expected a relative path without '..'")
    if spec.kind is JobKind.COMPUTE and not spec.command:
        raise UsageError("the job has no command")
    if (
        size := len(msgspec.msgpack.encode(msgspec.structs.replace(spec, dataset=(), secondary=())))
    ) > MAX_COMMAND_SIZE:
        raise UsageError(f"the command and environment take {size} bytes, above the limit of {MAX_COMMAND_SIZE}")


def _choose_site(context: BrokerContext, user: str, request: SubmitJob) -> str:
    config, spec = context.config, request.spec
    name = spec.site or config.get_user(user).site or request.client_site or ANY_SITE
    if name == ANY_SITE:
        return name
    site = config.get_site(name)
    lacks_slots = spec.kind is JobKind.COMPUTE and not site.slots
    lacks_cache = spec.kind is JobKind.STAGE and all(server.site != name for server in config.servers)
    return ANY_SITE if spec.site is None and (lacks_slots or lacks_cache) else name


def _choose_job_id(context: BrokerContext, user: str) -> int:
    """Skip the ids whose output directory exists, since its files would pass as a part of the job's result."""
    namespace, job_id = context.namespace, context.state.next_job_id
    while namespace.is_directory(path := get_job_output_directory(user, job_id)) or namespace.get_output(path):
        job_id += 1
    return job_id


def count_worker_slots(config: ClusterConfig, site: str, spec: JobSpec) -> int:
    sites = [item for item in config.sites if item.slots and site in (item.name, ANY_SITE)]
    return max((item.count_slots(spec.cpu_count, spec.memory_size) for item in sites), default=1)


def build_job(now: float, context: BrokerContext, identity: Identity, request: SubmitJob) -> Job:
    """Return the job without its files, and without the defaults that depend on them."""
    spec, site = request.spec, _choose_site(context, identity.user, request)
    return Job(
        job_id=0 if request.is_dry_run else _choose_job_id(context, identity.user),
        user=identity.user,
        scopes=identity.scopes,
        groups=identity.groups,
        spec=spec,
        site=site,
        worker_count=spec.worker_count or spec.process_count or 1,
        rate=spec.rate or DEFAULT_RATE,
        time_limit=spec.time_limit or MIN_DEFAULT_TIME_LIMIT,
        file_ids=(),
        total_size=0,
        submitted_at=now,
        slots_per_worker=count_worker_slots(context.config, site, spec),
    )


def _check_file_counts(spec: JobSpec, file_count: int, secondary_count: int) -> None:
    if secondary_count > MAX_JOINT_FILE_COUNT:
        raise QuotaExceededError(f"--secondary selects {secondary_count} files: the limit is {MAX_JOINT_FILE_COUNT}")
    if min(spec.files_per_task or file_count, file_count) > MAX_JOINT_FILE_COUNT:
        raise QuotaExceededError(
            f"the dataset has {file_count} files, and at most {MAX_JOINT_FILE_COUNT} can be staged at once: "
            "run it with a --files-per-task below that"
        )
    if spec.files_per_task and file_count > MAX_TASK_COUNT * spec.files_per_task:
        raise QuotaExceededError(
            f"{file_count} files would make over {MAX_TASK_COUNT} tasks: "
            f"raise --files-per-task to {-(-file_count // MAX_TASK_COUNT)} or more"
        )


def assign_files(
    config: ClusterConfig, job: Job, files: JobFiles, get_total_rate: Callable[[str, int, float | None], float]
) -> Job:
    """`get_total_rate` gives a rate that is feasible for a site, a dataset size and a read fraction."""
    spec, rows = job.spec, files.columns.rows
    largest_site = max(
        (item for item in config.sites if job.site in (item.name, ANY_SITE)), key=lambda item: item.slots
    )
    slot_count = largest_site.slots // job.slots_per_worker if spec.kind is JobKind.COMPUTE else math.inf
    if spec.task_count:
        worker_count = min(spec.worker_count or max(int(min(DEFAULT_WORKER_COUNT, slot_count)), 1), spec.task_count)
        return msgspec.structs.replace(job, worker_count=worker_count, rate=_UNRESERVED_RATE, has_empty_input=True)
    file_count, total_size = len(rows) - files.secondary_count, sum(rows["size"].tolist())
    _check_file_counts(spec, file_count, files.secondary_count)
    total_rate = get_total_rate(largest_site.name, total_size, spec.read_fraction)
    default_count = int(min(DEFAULT_WORKER_COUNT, file_count, slot_count, total_rate / (spec.rate or DEFAULT_RATE)))
    worker_count = spec.worker_count or max(default_count, spec.process_count or 1)
    # Such a command does not run for an empty share, and `COSTAGE_WORKER_COUNT` must count the processes that do.
    needs_files = {"file", "files"} & list_placeholder_forms(spec.command)
    if needs_files and (spec.process_count or worker_count) > file_count:
        worker_count = file_count
    if spec.files_per_task:
        worker_count = min(worker_count, -(-file_count // spec.files_per_task))
    rate = spec.rate or float(max(int(min(DEFAULT_RATE, total_rate / worker_count)), 1))
    read_time = total_size / (worker_count * rate)
    return msgspec.structs.replace(
        job,
        spec=msgspec.structs.replace(spec, dataset=summarize_dataset(spec.dataset)),
        worker_count=worker_count,
        rate=rate,
        time_limit=spec.time_limit or min(max(MIN_DEFAULT_TIME_LIMIT, 4 * read_time), MAX_TIME_LIMIT),
        file_ids=intern_file_ids(tuple(rows["file_id"].tolist())),
        total_size=total_size,
        secondary_count=files.secondary_count,
    )


def check_output_size(context: BrokerContext, job: Job) -> None:
    """Raise JobRefusedError if the declared outputs can never be saved."""
    size = job.spec.output_size
    if not size:
        return
    capacities = sorted(
        context.space.get_data_capacity(site.name, with_lost_servers=True) for site in context.config.sites
    )
    site_limit = context.config.output_fraction * capacities[-2:][0]
    for limit, subject in (
        (site_limit or None, "the space for outputs at two sites"),
        (get_output_quota(context, job.user), f"the output quota of {job.user}"),
    ):
        if isinstance(limit, int | float) and size > limit:
            raise JobRefusedError(
                f"job refused: its output size of {format_size(size)} exceeds {subject}, {format_size(limit)}"
            )
