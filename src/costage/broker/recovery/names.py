"""Gives recovered outputs their names. It deletes no data: the loser of a conflict gets another name."""

import contextlib
import logging
from collections.abc import Callable
from pathlib import PurePosixPath

import msgspec
from msgspec.structs import replace

from costage.broker.core_runner import CoreRunner
from costage.broker.storage.outputs import get_fallback_path
from costage.model.errors import AccessDeniedError, UsageError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import derive_request_key
from costage.model.records import Output, Removal, UploadManifest
from costage.model.segments import CANONICAL_CHECKSUM
from costage.protocol.block_admin import PieceInfo
from costage.store.namespace import Namespace
from costage.store.output_names import check_output_name

_logger = logging.getLogger(__name__)


def parse_manifest(piece: PieceInfo, content_key: bytes) -> UploadManifest | None:
    """Return the piece's manifest, unless it has none or its writer forged it."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, UsageError):
        manifest = msgspec.msgpack.decode(piece.record, type=UploadManifest)
        is_valid = manifest.size >= 0 and CANONICAL_CHECKSUM.fullmatch(manifest.checksum)
        if is_valid and derive_request_key(content_key, manifest.owner, manifest.upload_id) == piece.key.content_id:
            return replace(manifest, path=normalize_path(manifest.path))
    return None


def find_output(namespace: Namespace, file_id: int) -> Output | None:
    file = namespace.get_files([file_id]).get(file_id)
    return namespace.get_output(file.path) if file else None


def list_conflicts(namespace: Namespace, path: str) -> list[Output]:
    """Return the outputs at, above and below `path`."""
    paths = [path, *map(str, PurePosixPath(path).parents)]
    return [*filter(None, map(namespace.get_output, paths)), *namespace.iterate_outputs(path)]


def _move_to_fallback_path(output: Output) -> Output:
    return replace(output, path=get_fallback_path(output.owner, output.content_id, output.path))


def build_output(content_id: int, manifest: UploadManifest) -> Output:
    """Return the output, without a file id, of pieces that have no label."""
    fields = manifest.size, content_id, manifest.checksum, manifest.owner, manifest.created_at, manifest.is_complete
    output = Output(manifest.path, 0, *fields, manifest.job_id, manifest.attempt, manifest.task_index)
    if manifest.is_staged or manifest.needs_label:
        # Its task may never have finished, or its commit may have been refused or never been sent.
        return _move_to_fallback_path(replace(output, is_complete=False))
    try:
        Identity(manifest.owner).require_write(manifest.path)
    except AccessDeniedError:
        return _move_to_fallback_path(output)
    return output


def assign_name(runner: CoreRunner, output: Output, may_displace: Callable[[Output], bool]) -> list[Output]:
    """Record `output` instead of its file's present name. `may_displace` receives the output that has its path.

    Return the outputs, with their intended paths, that now have a fallback path.
    """
    namespace, state = runner.follower.namespace, runner.follower.state
    holder = namespace.get_output(output.path)
    previous, fallback = find_output(namespace, output.file_id), _move_to_fallback_path(output)

    def is_path_free() -> bool:
        try:
            return not check_output_name(namespace, state, Identity(output.owner, is_admin=True), output.path, False)
        except OSError:
            return False

    displaced = []
    if holder and holder != previous and may_displace(holder):
        runner.apply_changes([Removal("Output", holder.path), _move_to_fallback_path(holder)])
        displaced.append(holder)
    if previous == fallback and not is_path_free():
        return displaced
    if previous:
        runner.apply_changes([Removal("Output", previous.path)])
    if not is_path_free():
        displaced.append(output)
        output = fallback
    runner.apply_changes([output])
    _logger.warning("recovered the output %s", output.path)
    return displaced
