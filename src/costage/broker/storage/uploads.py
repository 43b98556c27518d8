"""Uploads: each moves from open to committed or aborted, once. That of a task's `--output` is staged in between."""

import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.broker.leader.request_guard import RECEIPT_RETENTION
from costage.broker.names.outputs import (
    OutputNames,
    find_first_run,
    has_equal_bytes,
    survives_replacement,
)
from costage.broker.names.quotas import get_output_quota, get_present_quota
from costage.broker.storage.durability import choose_output_layouts, get_output_allowance
from costage.broker.storage.small_outputs import check_space, derive_replicas
from costage.broker.storage.task_runs import (
    check_task_update,
    derive_task_runs,
    record_removed_results,
    record_side_effect,
)
from costage.model.attempts import is_attempt_running
from costage.model.checksums import parse_checksum
from costage.model.errors import (
    ConflictError,
    CostageError,
    QuotaExceededError,
    UnavailableError,
    UploadExpiredError,
    UsageError,
)
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import OUTPUT_SITE_COUNT, derive_request_key
from costage.model.records import (
    Output,
    Replica,
    ReplicaLocation,
    ReplicaState,
    Upload,
    UploadState,
)
from costage.model.units import format_size
from costage.protocol.api.upload_api import (
    AbortUpload,
    CommitUpload,
    CommitUploads,
    ReserveUpload,
    UploadReservation,
    UploadSpec,
)

_EXPIRY_INTERVAL = 1.0
_RENEWAL_FRACTION = 0.05
"""A renewal that changes no replica is committed only after this part of `upload_timeout`."""


def _differs_from_base(request: CommitUpload, base: Output) -> bool:
    hashes = {request.spec.content_hash, base.content_hash} - {0}
    return len(hashes) > 1 or (request.spec.size, parse_checksum(request.checksum)) != (base.size, base.checksum)


def _check_spec(identity: Identity, spec: UploadSpec) -> str:
    """Return the normalized path."""
    path = normalize_path(spec.path)
    identity.require_write(path)
    if spec.size < 0:
        raise UsageError(f"{path}: invalid size {spec.size}")
    if spec.is_staged and identity.job_id is None:
        raise UsageError(f"{path}: only a job can stage an output")
    return path


def _build_output(now: float, identity: Identity, upload: Upload, request: CommitUpload) -> Output:
    spec, checksum = request.spec, parse_checksum(request.checksum)
    return Output(
        *(upload.path, upload.file_id, upload.size, upload.content_id, checksum, upload.owner, now),
        *(request.is_complete, identity.job_id, identity.attempt, spec.task_index),
        open_writers=None if request.is_complete else request.open_writers,
        first_run_index=spec.run_index,
        content_hash=spec.content_hash,
    )


class UploadManager:
    def __init__(self, context: BrokerContext, names: OutputNames, content_key: bytes) -> None:
        self._context = context
        self._names = names
        self._content_key = content_key
        self._open_uploads = {
            key: upload for key, upload in context.state.uploads.items() if upload.state is UploadState.OPEN
        }
        self._staged_uploads = {
            key: upload for key, upload in context.state.uploads.items() if upload.state is UploadState.STAGED
        }
        self._staged_sizes: Counter[str] = Counter()
        for upload in self._staged_uploads.values():
            self._staged_sizes[upload.owner] += upload.size
        self._next_expiry_time = 0.0
        self.handlers: Handlers = {
            ReserveUpload: self._reserve_upload,
            CommitUpload: self._commit_upload,
            CommitUploads: self._commit_uploads,
            AbortUpload: self._handle_abort,
        }

    def _put_upload(self, upload: Upload) -> None:
        self._context.apply(upload)
        if upload.state is UploadState.OPEN:
            self._open_uploads[upload.content_id] = upload
        else:
            self._open_uploads.pop(upload.content_id, None)
        if upload.state is UploadState.STAGED:
            self._staged_uploads[upload.content_id] = upload
            self._staged_sizes[upload.owner] += upload.size
        elif self._staged_uploads.pop(upload.content_id, None):
            self._staged_sizes[upload.owner] -= upload.size
        if self._blocks_job(upload):
            self._record_wait(upload.updated_at, upload)

    def _blocks_job(self, upload: Upload) -> bool:
        """A job with `files_per_task` runs further tasks during a save that makes progress."""
        job = self._context.state.jobs.get(upload.job_id or 0)
        return upload.is_staged and job is not None and not job.spec.files_per_task

    def _record_wait(self, now: float, upload: Upload) -> None:
        if upload.job_id is not None:
            self._context.save_wait_times[upload.job_id] = now

    def _load_upload(self, now: float, identity: Identity, spec: UploadSpec) -> Upload:
        """Return the upload's record, or a new one that is not yet applied."""
        state, path = self._context.state, _check_spec(identity, spec)
        content_id = derive_request_key(self._content_key, identity.user, spec.upload_id)
        upload = state.uploads.get(content_id)
        if upload is None:
            fields = content_id, state.next_file_id, path, identity.user, spec.size, UploadState.OPEN, now
            upload = Upload(*fields, identity.job_id, attempt=identity.attempt, is_staged=spec.is_staged)
            output = self._context.namespace.get_output(path)
            if output and output.content_id == content_id:
                return replace(upload, file_id=output.file_id, state=UploadState.COMMITTED, output=output)
            return upload
        if (upload.path, upload.size) != (path, spec.size):
            raise ConflictError(f"{path}: upload {spec.upload_id} was opened for {upload.size} bytes at {upload.path}")
        if upload.state is UploadState.ABORTED:
            raise UploadExpiredError(f"{path}: upload {spec.upload_id} was aborted")
        return upload

    def _require_record(self, now: float, upload: Upload, spec: UploadSpec) -> None:
        """A recovery drops the records of open uploads, so the client must save again under another id."""
        if upload.content_id not in self._open_uploads:
            raise UploadExpiredError(f"{upload.path}: upload {spec.upload_id} is no longer open")

    @contextlib.contextmanager
    def _abort_on_refusal(self, now: float, upload: Upload) -> Iterator[None]:
        """Make a refusal final, and delete the pieces, whether or not the client lives to send `AbortUpload`."""
        try:
            yield
        except CostageError as error:
            if upload.content_id in self._open_uploads and not isinstance(error, UnavailableError):
                self._abort_upload(now, upload)
            raise

    def _check_replacement(self, identity: Identity, path: str, spec: UploadSpec) -> Output | None:
        """Raise unless the upload may get the name `path`; return the output that it would replace."""
        self._names.check_version(path, spec.expected_content_id)
        existing = self._context.namespace.get_output(path)
        is_equal = bool(existing and identity.job_id and has_equal_bytes(existing, spec))
        is_accepted = is_equal and spec.accepts_equal_output and bool(existing and existing.job_id == identity.job_id)
        replaced = self._names.check_name(identity, path, spec.overwrite or is_accepted)
        if replaced and spec.is_update and not is_equal:
            check_task_update(self._context.state, identity, spec.task_index, replaced)
        elif replaced and not (is_equal or spec.is_staged):  # A publication moves the replaced version aside.
            self._names.check_run_overwrite(identity, spec.task_index, spec.run_index, replaced)
        return replaced

    def _check_quota(self, upload: Upload, replaced: Output | None) -> None:
        if upload.content_id in self._open_uploads:
            quota = get_output_quota(self._context, upload.owner)
        else:
            open_size = sum(other.size for other in self._open_uploads.values() if other.owner == upload.owner)
            quota = get_present_quota(self._context, upload.owner, open_size + self._staged_sizes[upload.owner])
        job = self._context.state.jobs.get(upload.job_id or 0)
        # A reservation holds even if the quota has shrunk since.
        if quota is None or (job and 0 < upload.size <= self._context.output_reservations.get_unused_size(job)):
            return
        used_size = self._context.namespace.get_output_size(upload.owner)
        if replaced and replaced.owner == upload.owner and not survives_replacement(replaced, upload):
            used_size -= replaced.size
        used_size += 0 if upload.content_id in self._open_uploads else self._sum_competing_uploads(upload)
        used_size += self._staged_sizes[upload.owner]
        reserved_size = self._context.output_reservations.get_reserved_size(upload.owner, upload.job_id)
        if used_size + reserved_size + upload.size > quota:
            if self._context.get_user_policy(upload.owner).output_quota is None:
                self._check_site_limits(upload)  # A larger quota would not help then.
            raise QuotaExceededError(
                f"{upload.path}: {format_size(upload.size)} exceeds the output quota of {upload.owner}, who uses "
                f"{format_size(used_size)} of {format_size(quota)}"
                + (f", and whose other jobs reserve {format_size(reserved_size)}" if reserved_size else "")
            )

    def _sum_competing_uploads(self, upload: Upload) -> int:
        """Only one of the open uploads of a path can keep that name, so each other path counts once."""
        sizes: Counter[str] = Counter()
        for other in self._open_uploads.values():
            if other.owner == upload.owner and other.path != upload.path:
                sizes[other.path] = max(sizes[other.path], other.size)
        return sizes.total()

    def _reserve_upload(self, now: float, identity: Identity, request: ReserveUpload) -> UploadReservation:
        context = self._context
        upload = self._load_upload(now, identity, request.spec)
        replicas: list[Replica] = []
        if upload.state is UploadState.OPEN:
            if request.is_renewal:
                self._require_record(now, upload, request.spec)
            with self._abort_on_refusal(now, upload):
                replaced = self._check_replacement(identity, upload.path, request.spec)
            if upload.content_id not in self._open_uploads:
                self._check_quota(upload, replaced)
            replicas = self._place_replicas(now, upload, request)
        locations = tuple(ReplicaLocation(replica.site, replica.generation, replica.layout_id) for replica in replicas)
        return UploadReservation(
            upload.content_id, locations, context.state.build_cluster_map(replica.layout_id for replica in replicas)
        )

    def _place_replicas(self, now: float, upload: Upload, request: ReserveUpload) -> list[Replica]:
        context = self._context
        is_fresh = upload.updated_at > max(now - context.config.upload_timeout * _RENEWAL_FRACTION, context.started_at)
        upload = replace(upload, updated_at=now)
        existing = context.state.files.list_replicas(upload.file_id)
        kept = [
            replica
            for replica in existing
            if replica.state is not ReplicaState.DELETING and replica.site not in request.excluded_sites
        ]
        skipped_sites = {replica.site for replica in existing}.union(request.excluded_sites)
        candidates = context.servers.list_output_layouts(context.config, request.spec.site, upload.content_id)
        candidates = [layout for layout in candidates if layout.site not in skipped_sites]
        candidates.sort(key=lambda layout: layout.site in request.slow_sites)
        stalled = [
            replica
            for replica in kept
            if replica.site in request.pending_sites
            and (replica.site in request.slow_sites or not context.servers.is_replica_writable(replica))
        ]
        layouts = choose_output_layouts(context, upload, candidates, OUTPUT_SITE_COUNT - len(kept) + len(stalled))
        while len(kept) + len(layouts) > OUTPUT_SITE_COUNT and layouts[-1].site in request.slow_sites:
            layouts.pop()
        while stalled and len(kept) + len(layouts) > OUTPUT_SITE_COUNT:
            kept.remove(stalled.pop())
        if (site_count := len(kept) + len(layouts)) < OUTPUT_SITE_COUNT:
            if not existing:
                self._check_site_limits(upload)
            self._record_wait(now, upload)
            raise UnavailableError(
                f"{upload.path}: an output needs {OUTPUT_SITE_COUNT} reachable sites with "
                f"{format_size(upload.size)} free, found {site_count}"
            )
        if layouts or not is_fresh:
            self._put_upload(upload)
        for replica in existing:
            if replica not in kept:
                context.set_replica_state(replica, ReplicaState.DELETING)
        return kept + [context.create_replica(upload, layout, is_durable=True) for layout in layouts]

    def _check_site_limits(self, upload: Upload) -> None:
        """Refuse an output that neither an eviction nor the return of a lost server can make space for."""
        context = self._context
        sites = {server.site for server in context.state.servers.values()}
        allowances = sorted(get_output_allowance(context, site, with_lost_servers=True) for site in sites)
        allowance = allowances[-OUTPUT_SITE_COUNT]
        if upload.size > allowance:
            raise QuotaExceededError(
                f"{upload.path}: {format_size(upload.size)} exceeds the {format_size(max(allowance, 0))} that remain "
                f"for outputs at {OUTPUT_SITE_COUNT} sites (output_fraction = {context.config.output_fraction})"
            )

    def _find_written_replica(self, upload: Upload, location: ReplicaLocation, request: CommitUpload) -> Replica:
        """Return the sealed form of the replica at `location`, if it is whole on servers that are up."""
        servers, replica = self._context.servers, self._context.state.files.get_replica(upload.file_id, location.site)
        missing_names = servers.unavailable.union(request.lacking_servers)
        if (
            replica is None
            or replica.generation != location.generation
            or replica.state not in (ReplicaState.FILLING, ReplicaState.SEALED)
            or not servers.is_usable_without(replica, missing_names)
        ):
            raise UploadExpiredError(f"{upload.path}: the replica at {location.site} is no longer valid")
        if not servers.is_usable_without(replica, missing_names.union(request.silent_servers)):
            raise UnavailableError(f"{upload.path}: the block servers at {location.site} have not confirmed its pieces")
        return replace(replica, state=ReplicaState.SEALED)

    def _commit_upload(self, now: float, identity: Identity, request: CommitUpload) -> Output:
        if not request.replicas:
            return self._commit_inline(now, identity, request)
        context = self._context
        upload = self._load_upload(now, identity, request.spec)
        checksum = parse_checksum(request.checksum)
        if upload.output:
            if (upload.output.checksum, upload.output.size) != (checksum, request.spec.size):
                raise ConflictError(
                    f"{upload.path}: the upload was committed with {upload.output.checksum}, not {checksum}"
                )
            return upload.output
        if upload.state is UploadState.COMMITTED:  # A recovery found it replaced or removed since.
            return _build_output(upload.updated_at, identity, upload, request)
        sites = {location.site for location in request.replicas}
        if not len(sites) == len(request.replicas) == OUTPUT_SITE_COUNT:
            raise UsageError(
                f"{upload.path}: a commit needs replicas at {OUTPUT_SITE_COUNT} sites, got {sorted(sites)}"
            )
        self._require_record(now, upload, request.spec)
        with self._abort_on_refusal(now, upload):
            replaced = self._check_replacement(identity, upload.path, request.spec)
            job = context.state.jobs.get(upload.job_id or 0)
            if not (job and context.output_reservations.covers_outputs(job)):
                # The version that the reservation expected to replace may have been renamed.
                self._check_quota(upload, replaced)
            replicas = [self._find_written_replica(upload, location, request) for location in request.replicas]
        return self._apply_commit(now, identity, request, upload, replicas, replaced)

    def _load_inline_upload(
        self, now: float, identity: Identity, request: CommitUpload, file_id: int
    ) -> tuple[Upload, list[Replica]]:
        """Return records that are not applied."""
        spec, path = request.spec, _check_spec(identity, request.spec)
        replicas = derive_replicas(self._context, self._content_key, now, identity.user, request, file_id)
        fields = replicas[0].content_id, file_id, path, identity.user, spec.size, UploadState.OPEN, now
        return Upload(*fields, identity.job_id, attempt=identity.attempt, is_staged=spec.is_staged), replicas

    def _commit_inline(self, now: float, identity: Identity, request: CommitUpload) -> Output:
        upload, replicas = self._load_inline_upload(now, identity, request, self._context.state.next_file_id)
        replaced = self._check_replacement(identity, upload.path, request.spec)
        self._check_quota(upload, replaced)
        check_space(self._context, replicas)
        return self._apply_commit(now, identity, request, upload, replicas, replaced)

    def _commit_uploads(self, now: float, identity: Identity, request: CommitUploads) -> list[int | None]:
        content_ids: list[int | None] = [None] * len(request.commits)
        for index, commit in enumerate(request.commits):
            with contextlib.suppress(CostageError):
                content_ids[index] = self._commit_inline(now, identity, commit).content_id
        return content_ids

    def check_task_commits(
        self, now: float, identity: Identity, commits: Sequence[CommitUpload]
    ) -> tuple[list[Output], list[Replica]]:
        """Return the records of inline outputs that replace nothing, if all of them fit. Nothing is applied."""
        outputs, replicas = [], []
        for file_id, commit in enumerate(commits, self._context.state.next_file_id):
            upload, new_replicas = self._load_inline_upload(now, identity, commit, file_id)
            if self._context.namespace.get_output(upload.path):
                raise UploadExpiredError(f"{upload.path}: the output exists, so its replacement must be staged")
            outputs.append(_build_output(now, identity, upload, commit))
            replicas += new_replicas
        if outputs:
            try:
                self._check_quota(replace(upload, size=sum(output.size for output in outputs)), None)
            except QuotaExceededError as error:  # Staging refuses the first output that does not fit, by its name.
                raise UploadExpiredError(str(error)) from None
            check_space(self._context, replicas)
        return outputs, replicas

    def _apply_commit(
        self,
        now: float,
        identity: Identity,
        request: CommitUpload,
        upload: Upload,
        replicas: list[Replica],
        replaced: Output | None,
    ) -> Output:
        context, output = self._context, _build_output(now, identity, upload, request)
        base = replaced if request.spec.is_update else None
        is_equal = bool(replaced and has_equal_bytes(replaced, request.spec))
        is_changed = base is not None and _differs_from_base(request, base)
        output = replace(
            output,
            # The resulting label tells a recovery that the commit succeeded.
            renamed_at=0.0 if upload.is_staged else now,
            has_several_writers=bool(
                replaced and self._names.has_other_tasks_data(identity, request.spec.task_index, replaced)
            ),
            task_runs=derive_task_runs(context, output, base, has_own_data=is_changed) if base else (),
            first_run_index=find_first_run(identity, request.spec.task_index, request.spec.run_index, base),
        )
        if replaced and is_equal and not (base or upload.is_staged):
            output = self._names.share_equal_output(identity, output, replaced)
        if replaced and replaced.size and not output.size:
            record_removed_results(context, now, identity, [replaced])
        state = UploadState.STAGED if upload.is_staged else UploadState.COMMITTED
        if request.replicas or upload.is_staged:  # Otherwise the request's receipt answers a repetition.
            self._put_upload(replace(upload, state=state, updated_at=now, output=output))
        if not upload.is_staged:
            if base and is_changed:
                record_side_effect(context, output, base)
            if replaced:
                self._names.retire_output(now, identity, replaced)
        for replica in replicas:
            context.apply(replica)
        if not upload.is_staged:
            context.apply(output)
        return output

    def get_staged_output(self, identity: Identity, content_id: int) -> Output:
        upload = self._staged_uploads.get(content_id)
        if not (upload and upload.output and (upload.job_id, upload.attempt) == (identity.job_id, identity.attempt)):
            raise ConflictError(f"attempt {identity.attempt} of job {identity.job_id} has not staged {content_id:016x}")
        return upload.output

    def publish_output(self, output: Output) -> None:
        self._context.apply(output)
        if upload := self._staged_uploads.pop(output.content_id, None):
            self._staged_sizes[output.owner] -= upload.size
            self._context.remove_record(Upload, output.content_id)

    def _handle_abort(self, now: float, identity: Identity, request: AbortUpload) -> None:
        if upload := self._open_uploads.get(derive_request_key(self._content_key, identity.user, request.upload_id)):
            self._abort_upload(now, upload)

    def _abort_upload(self, now: float, upload: Upload) -> None:
        self._put_upload(replace(upload, state=UploadState.ABORTED, updated_at=now))
        self._context.delete_replicas(upload.file_id)

    def _is_abandoned(self, now: float, upload: Upload) -> bool:
        context = self._context
        if upload.updated_at >= context.started_at:
            return now - upload.updated_at > context.config.upload_timeout
        key = f"upload/{upload.content_id}/{upload.updated_at}"
        return context.timers.measure_duration(now, key, context.started_at) > context.config.upload_timeout

    def handle_tick(self, now: float) -> None:
        if now < self._next_expiry_time:
            return
        self._next_expiry_time = now + _EXPIRY_INTERVAL
        context, state = self._context, self._context.state
        for upload in list(self._open_uploads.values()):
            if self._is_abandoned(now, upload):
                self._abort_upload(now, upload)
            elif self._blocks_job(upload):
                self._record_wait(now, upload)
        for upload in [*self._open_uploads.values(), *self._staged_uploads.values()]:
            writer = Identity(upload.owner, job_id=upload.job_id, attempt=upload.attempt)
            if upload.job_id is not None and not is_attempt_running(state, writer):
                self._abort_upload(now, upload)
        oldest_time = now - RECEIPT_RETENTION
        if context.started_at > oldest_time + RECEIPT_RETENTION / 2:
            return  # Clients that retried throughout an outage have yet to hear their results.
        for upload in [upload for upload in state.uploads.values() if upload.updated_at < oldest_time]:
            if upload.state in (UploadState.COMMITTED, UploadState.ABORTED):
                context.remove_record(Upload, upload.content_id)
