"""The Python API. The data path is imported on first use, so that metadata commands start quickly."""

import copy
import logging
import os
import posixpath
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Unpack, overload

from msgspec.structs import replace

from costage.client.archiving import ArchiveRequest
from costage.client.job_spec import (
    DatasetArgument,
    JobOptions,
    PathArgument,
    ReserveOptions,
    StageOptions,
    build_job_spec,
    normalize_dataset,
)
from costage.client.jobs import Job, Reservation
from costage.client.queries import run_query
from costage.client.reservation_monitor import get_monitor
from costage.client.session import Session
from costage.client.snapshots import attach_snapshot
from costage.client.worker_share import get_task_index, get_worker_id
from costage.model.errors import ConflictError, PathNotFoundError, UsageError
from costage.model.identity import Identity, format_grantee
from costage.model.imports import deferred_import_lock
from costage.model.jobs import ANY_SITE, JobKind, JobSpec, JobState
from costage.model.paths import is_job_directory, normalize_path
from costage.model.patterns import list_job_searches
from costage.model.records import Dataset
from costage.protocol.api import job_api, tape_api, user_api
from costage.protocol.api.batches import split_batches
from costage.protocol.api.user_api import Entry
from costage.protocol.rpc.base import GetIdentity
from costage.protocol.unfinished_outputs import unmark_output

if TYPE_CHECKING:
    from costage.client.read.file import InputFile


def _normalize_argument(path: PathArgument) -> str:
    return normalize_path(os.fspath(path))


class Client:
    """Files and jobs of one cluster, as one user. Thread-safe, fork-safe and picklable.

    `config` defaults to $COSTAGE_CONFIG, `site` (where this process runs) to $COSTAGE_SITE, and `token` to WLCG
    bearer token discovery. `timeout` limits each wait of a lookup, and is the default of `open`; None waits forever.
    `allow_incomplete` permits reads of incomplete outputs, and selections of the outputs of unfinished jobs.
    """

    def __init__(
        self,
        config: str | Path | None = None,
        site: str | None = None,
        token: str | None = None,
        *,
        timeout: float | None = None,
        allow_incomplete: bool = False,
    ) -> None:
        self.session = Session(config, site, token)
        self.session.allow_incomplete = allow_incomplete
        self.timeout = timeout

    def copy_allowing_incomplete(self) -> "Client":
        client = copy.copy(self)
        client.session = copy.copy(self.session)
        client.session.allow_incomplete = True
        return client

    def get_identity(self) -> Identity:
        return self.session.call(GetIdentity())

    @overload
    def open(
        self,
        path: PathArgument,
        mode: Literal["rb"] = "rb",
        *,
        timeout: float | None = None,
        allow_incomplete: bool = False,
    ) -> "InputFile": ...

    @overload
    def open(
        self, path: PathArgument, mode: str, *, timeout: float | None = None, allow_incomplete: bool = False
    ) -> Any: ...

    def open(
        self, path: PathArgument, mode: str = "rb", *, timeout: float | None = None, allow_incomplete: bool = False
    ) -> Any:
        """Open a seekable binary file. `timeout` limits each wait, in seconds; the default is to wait for the data."""
        if allow_incomplete:
            return self.copy_allowing_incomplete().open(path, mode, timeout=timeout)
        timeout = self.timeout if timeout is None else timeout
        if mode == "rb":
            with deferred_import_lock:
                from costage.client.read.file import open_input

            return open_input(self.session, _normalize_argument(path), timeout=timeout)
        if "b" not in mode:
            raise UsageError(f"invalid mode {mode!r}: costage files are binary, so use a mode such as 'rb' or 'wb'")
        with deferred_import_lock:
            from costage.client.write.output import open_output

        return open_output(self.session, _normalize_argument(path), mode, timeout=timeout)

    def stat(self, path: PathArgument) -> Entry:
        path = _normalize_argument(path)
        return run_query(self.session, user_api.StatPath(path), path, self.timeout)

    def list_directory(self, path: PathArgument, *, recursive: bool = False) -> Iterator[Entry]:
        """Yield a directory's entries in path order; `recursive` yields all files below it, and no directories."""
        return self.fetch_entries(user_api.ListDirectory(_normalize_argument(path), recursive))

    def fetch_entries(self, request: user_api.ListDirectory) -> Iterator[Entry]:
        """Yield the entries of all pages of a listing."""
        while True:
            listing = run_query(self.session, request, request.path, self.timeout)
            yield from listing.entries
            if not listing.has_more:
                return
            request = replace(request, start_after=listing.cursor)

    def list_complete_directory(self, path: PathArgument, *, recursive: bool = False) -> list[Entry]:
        """Like `list_directory`, but raise ConflictError if the entries are only a part of a job's result."""
        entries = list(self.list_directory(path, recursive=recursive))
        self.check_selection(_normalize_argument(path), entries)
        return entries

    def check_selection(self, root: str, entries: Iterable[Entry]) -> None:
        """Raise ConflictError if `entries`, which a search of `root` found, are only a part of a job's result."""
        try:
            for entry in () if self.session.allow_incomplete else entries:
                if entry.partial_result:
                    entry.partial_result.check_selection(root, self.session.job_id)
        except ConflictError as error:
            get_monitor(self.session).record_read_failure(root, error)
            raise

    def list_unfinished_results(self, directory: str, id_pattern: str = "*") -> list[user_api.PartialResult]:
        """Return the newest unfinished jobs in `/outputs/USER` whose ids match, also those without a file."""
        return run_query(self.session, user_api.ListUnfinishedResults(directory, id_pattern), directory, self.timeout)

    def check_job_glob(self, pattern: str, matched_paths: Iterable[str]) -> None:
        """Raise ConflictError if `pattern` has matched files of some jobs, and also covers an unfinished one."""
        for directory, id_pattern in () if self.session.allow_incomplete else list_job_searches(pattern, matched_paths):
            results = self.list_unfinished_results(directory, id_pattern)
            self.check_selection(directory, [Entry(each.directory, partial_result=each) for each in results])

    def is_empty_job_directory(self, path: str) -> bool:
        """Return whether `path` is the directory of an unfinished job without files."""
        if not (is_job_directory(path) and self.list_unfinished_results(*posixpath.split(path))):
            return False
        try:
            self.stat(path)
        except PathNotFoundError:
            return True
        return False

    def remove_empty_job_directory(self, path: str) -> None:
        self.session.call(user_api.DiscardResult(path))

    def remove_output(self, path: PathArgument) -> None:
        self.remove_outputs([path])

    def remove_outputs(self, paths: Iterable[PathArgument]) -> None:
        """Remove many outputs, in batches. After an error, the earlier batches stay removed."""
        task_index, run_index = self.session.get_task_index(), self.session.get_run_index()
        for batch in split_batches(list(dict.fromkeys(map(_normalize_argument, paths)))):
            self.session.call(user_api.RemoveOutputs(batch, task_index, run_index))
            for path in batch:
                unmark_output(path, get_task_index(get_worker_id()))

    def rename_output(self, path: PathArgument, new_path: PathArgument, *, overwrite: bool = False) -> None:
        paths = _normalize_argument(path), _normalize_argument(new_path)
        task_index, run_index = self.session.get_task_index(), self.session.get_run_index()
        self.session.call(user_api.RenameOutput(*paths, overwrite, task_index=task_index, run_index=run_index))

    def share_output(
        self, path: PathArgument, *, user: str | None = None, group: str | None = None, remove: bool = False
    ) -> None:
        """Let `user` or `group` read an output, or all below a directory. `remove` ends that access."""
        if bool(user) == bool(group):
            raise UsageError("expected either a user or a group to share with")
        grantee = format_grantee("user", user) if user else format_grantee("group", group or "")
        self.session.call(user_api.SetShare(_normalize_argument(path), grantee, not remove))

    def list_shares(self) -> list[user_api.OutputShare]:
        return self.session.call(user_api.ListShares())

    def archive(self, source: PathArgument, destination: PathArgument) -> ArchiveRequest:
        """Move an output, or a directory of outputs, to tape. A repetition returns the same request, or resumes it."""
        paths = _normalize_argument(source), _normalize_argument(destination)
        status = self.session.call(tape_api.ArchiveOutputs(*paths, self.session.allow_incomplete))
        return ArchiveRequest(self.session, status)

    def list_archive_requests(self) -> list[tape_api.ArchiveStatus]:
        return self.session.call(tape_api.ListArchiveRequests())

    def get_quota(self) -> user_api.Quota:
        return self.session.call(user_api.GetQuota())

    def register_dataset(self, name: str, dataset: DatasetArgument) -> None:
        self.session.call(user_api.RegisterDataset(name, normalize_dataset(dataset)))

    def remove_dataset(self, name: str) -> None:
        self.session.call(user_api.RegisterDataset(name, ()))

    def list_datasets(self) -> list[Dataset]:
        return self.session.call(user_api.ListDatasets())

    def submit(
        self,
        dataset: DatasetArgument | None,
        command: Sequence[PathArgument],
        *,
        dry_run: bool = False,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Submit a job. The options are those of `costage submit`; after `dry_run`, `last_status` holds the plan."""
        return self.submit_spec(build_job_spec(JobKind.COMPUTE, dataset, command, **options), dry_run)

    def stage(self, dataset: DatasetArgument, *, dry_run: bool = False, **options: Unpack[StageOptions]) -> Job:
        """Submit a job that completes when the dataset is in a site's cache."""
        return self.submit_spec(build_job_spec(JobKind.STAGE, dataset, **options), dry_run)

    def reserve(
        self, dataset: DatasetArgument, *, timeout: float | None = None, **options: Unpack[ReserveOptions]
    ) -> Reservation:
        """Reserve cache and bandwidth for workers that already run. Waits up to `timeout` seconds for staging."""
        job = self.submit_spec(build_job_spec(JobKind.RESERVE, dataset, **options))
        return Reservation(self.session, job.last_status, timeout)

    def get_job(self, job: int | str) -> Job:
        """Return the job with an id, or the caller's job with a name."""
        return Job(self.session, self.session.call(job_api.GetJob(str(job))))

    def list_jobs(
        self,
        *,
        user: str | None = None,
        label: str | None = None,
        states: Iterable[str] = (),
        include_finished: bool = False,
        limit: int = 1000,
    ) -> list[Job]:
        request = job_api.ListJobs(user, label, tuple(map(JobState, states)), include_finished, limit)
        return [Job(self.session, status) for status in self.session.call(request)]

    def list_pins(self, *, user: str | None = None) -> list[Job]:
        """Return the staging jobs that pin their files, or will once they complete."""
        request = job_api.ListJobs(user, limit=job_api.MAX_LISTED_JOB_COUNT, has_pin=True)
        return [Job(self.session, status) for status in self.session.call(request)]

    def cancel_jobs(self, job_ids: Iterable[int]) -> list[JobState]:
        """Cancel many jobs, in batches and in the given order. Return each job's state afterwards."""
        return [
            state for batch in split_batches(list(job_ids)) for state in self.session.call(job_api.CancelJobs(batch))
        ]

    def submit_spec(self, spec: JobSpec, dry_run: bool = False) -> Job:
        if spec.site is not None and spec.site != ANY_SITE:
            self.session.config.get_site(spec.site)
        if spec.all_output_globs:
            spec = attach_snapshot(self, spec, is_dry_run=dry_run)
        status = self.session.call(job_api.SubmitJob(spec, self.session.site, dry_run))
        if note := status.repetition_note or status.warning:
            logging.getLogger(__name__).warning("costage: %s", note)
        return Job(self.session, status)


def open(path: PathArgument, mode: str = "rb", *, timeout: float | None = None, **storage_options: Any) -> Any:
    """Open a seekable binary file. `storage_options` are the arguments of `Client`."""
    return Client(**storage_options).open(path, mode, timeout=timeout)
