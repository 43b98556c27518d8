"""The log through which a supervisor learns what each run of a `{file}` command has done to outputs."""

import contextlib
import os
from pathlib import Path
from typing import Any

import msgspec

from costage.protocol.incidents import INCIDENT_FILE_VARIABLE
from costage.protocol.rpc_base import Request
from costage.protocol.upload_api import CommitUpload
from costage.protocol.user_api import ABSENT_CONTENT_ID, RemoveOutput, RemoveOutputs, RenameOutput

CHANGE_LOG_SUFFIX = "output_changes"


class OutputChange(msgspec.Struct, frozen=True):
    path: str
    version: str = ""
    """The size and the checksum. Empty if the output is removed or empty."""
    is_update: bool = False
    source_path: str = ""
    """Of a rename."""


def log_output_changes(request: Request[Any], task_index: int | None) -> None:
    """Call this once `request` has succeeded."""
    match request:
        case CommitUpload(spec=spec):
            is_update = spec.is_update and spec.expected_content_id != ABSENT_CONTENT_ID
            changes = [OutputChange(spec.path, f"{spec.size} {request.checksum}" if spec.size else "", is_update)]
        case RenameOutput():
            changes = [OutputChange(request.new_path, source_path=request.path)]
        case RemoveOutput():
            changes = [OutputChange(request.path)]
        case RemoveOutputs():
            changes = list(map(OutputChange, request.paths))
        case _:
            return
    # A container may lack the job directory.
    with contextlib.suppress(KeyError, OSError):
        path = Path(os.environ[INCIDENT_FILE_VARIABLE]).with_name(f"{task_index}.{CHANGE_LOG_SUFFIX}")
        with path.open("ab") as log:
            log.write(msgspec.json.Encoder().encode_lines(changes))
