"""Deletes the environments of jobs that cannot run again, and moves those of format 1 out of the replicated state."""

import asyncio
import logging
import math

from msgspec.structs import replace

from costage.broker.leader.core_runner import CoreRunner
from costage.broker.snapshots import remove_unused_snapshots
from costage.model.errors import IntegrityError, UnavailableError
from costage.model.jobs import Job, JobState, JobStatus
from costage.model.segments import Archival, CatalogSegment, Purge, Segment, SegmentKind
from costage.model.state import Change
from costage.store.codec import decode_value
from costage.store.etcd.client import CompactedError
from costage.store.log.environments import get_environment_key, may_run_again, parse_job_id, scan_environments
from costage.store.log.writer import LogWriter

_CHECK_INTERVAL = 0.5
_FULL_CHECK_INTERVAL = 3600.0
_PURGE_NAME = "environments"
_PURGE_CHECKPOINT_COUNT = 3
"""The first checkpoint replaces the pages in etcd, the second trims the earlier deltas, and the third compacts them."""

_logger = logging.getLogger(__name__)


class EnvironmentCollector:
    def __init__(self, runner: CoreRunner, writer: LogWriter) -> None:
        self._runner = runner
        self._writer = writer
        self._follower = runner.follower
        self._context = runner.core.context
        self._state = runner.follower.state
        self._unchecked_keys: set[bytes] = set()
        self._state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if (
            isinstance(new, JobStatus)
            and new.state is JobState.COMPLETED
            and (job := self._state.jobs[new.job_id]).has_environment
        ):
            self._unchecked_keys.add(get_environment_key(job))

    async def run_forever(self) -> None:
        scanned_at = -math.inf
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            try:
                if (now := self._runner.get_time()) - scanned_at > _FULL_CHECK_INTERVAL:
                    if (cipher := self._context.environment_cipher).is_rotating:
                        entries = await scan_environments(self._follower.etcd)
                        await self._writer.write_entries(await asyncio.to_thread(cipher.reencrypt_entries, entries))
                    await self._migrate_environments()
                    self._unchecked_keys.update(await scan_environments(self._follower.etcd, keys_only=True))
                    await remove_unused_snapshots(self._runner)
                    scanned_at = now
                await self._delete_environments()
            except (UnavailableError, IntegrityError, CompactedError) as error:
                _logger.warning("cannot delete the environments of ended jobs: %s", error)

    def _is_needed(self, key: bytes) -> bool:
        job_id = parse_job_id(key)
        found: tuple[Job, JobStatus] | None
        if job_id in self._state.jobs:
            found = self._state.jobs[job_id], self._state.job_statuses[job_id]
        else:
            self._follower.namespace.require_segments(SegmentKind.JOBS)
            found = self._follower.catalog.get_job(job_id)
        return bool(found and get_environment_key(found[0]) == key and may_run_again(self._runner.get_time(), found[1]))

    async def _delete_environments(self) -> None:
        unused_keys = []
        for key in list(self._unchecked_keys):
            if self._is_needed(key):
                self._unchecked_keys.remove(key)
            else:
                unused_keys.append(key)
            await asyncio.sleep(0)
        if unused_keys:
            await self._runner.wait_for_commit()
            await self._writer.write_entries(dict.fromkeys(unused_keys, b""))
            self._unchecked_keys.difference_update(unused_keys)

    async def _migrate_environments(self) -> None:
        state, runner = self._state, self._runner
        if _PURGE_NAME not in state.purges:
            records = [record for record in state.segments.values() if record.kind is SegmentKind.JOBS]
            if not records and not any(job.spec.environment for job in state.jobs.values()):
                return
            replacements = {record.segment_id: await self._rewrite_segment(record) for record in records}
            old_ids = [key for key, new in replacements.items() if key != new.segment_id and key in state.segments]
            # One commit, because each replacement makes the followers load all segments of jobs again.
            runner.apply_changes(Archival("CatalogSegment", segment_id) for segment_id in old_ids)
            runner.apply_changes(replacements[segment_id] for segment_id in old_ids)
            jobs = [job for job in state.jobs.values() if job.spec.environment]
            runner.apply_changes(map(self._context.detach_environment, jobs))
            runner.apply_changes([Purge(_PURGE_NAME, tuple(old_ids))])
        while (purge := state.purges[_PURGE_NAME]).checkpoint_count < _PURGE_CHECKPOINT_COUNT:
            await runner.wait_for_commit()
            sequence = state.sequence
            while self._follower.logged.base_sequence <= sequence:
                runner.apply_changes([purge])
                await asyncio.sleep(_CHECK_INTERVAL)
            runner.apply_changes(
                [replace(purge, checkpoint_count=purge.checkpoint_count + 1, committed_at=runner.get_time())]
            )

    async def _rewrite_segment(self, record: CatalogSegment) -> CatalogSegment:
        """Return the record of a copy without environments, or `record` if its segment has none."""
        segments, jobs, entries = self._follower.segments, [], {}
        segment = await asyncio.to_thread(decode_value, await segments.ensure_segment(record.segment_id), Segment)
        if not any(job.spec.environment for job, _ in segment.jobs):
            return record
        for job, status in segment.jobs:
            job, job_entries = self._context.environment_cipher.detach_environment(job)
            jobs.append((job, status))
            if may_run_again(self._runner.get_time(), status):
                entries.update(job_entries)
        await self._writer.write_entries(entries)
        return replace(record, segment_id=await segments.save_segment(replace(segment, jobs=tuple(jobs))))
