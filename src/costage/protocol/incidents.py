"""The file through which a job's client tells its supervisor of a revocation or an unrecovered read error.

Analysis frameworks skip a file that they cannot read and exit 0, possibly while no agent is reachable. The
supervisor reads this file after the process exits, so the job's state never depends on a message arriving.
"""

import os
from pathlib import Path
from typing import Literal

import msgspec

INCIDENT_FILE_VARIABLE = "COSTAGE_INCIDENT_FILE"
_FILE_SIZE_MAX = 64 * 1024
_MESSAGE_LENGTH_MAX = 2000

IncidentKind = Literal["revoked", "read_error", "output_failed"]


class Incident(msgspec.Struct, frozen=True):
    kind: IncidentKind
    message: str
    version: int = 1


def record_incident(kind: IncidentKind, message: str, task_index: int | None = None) -> bool:
    """Append an incident before its error is raised. Return False if no supervisor will see it.

    Without `task_index`, a mount's incident fails all tasks that use the mount.
    """
    try:
        path = Path(os.environ[INCIDENT_FILE_VARIABLE])
        with open(path if task_index is None else path.with_name(f"{task_index}.incidents"), "ab") as file:
            if file.tell() < _FILE_SIZE_MAX:
                file.write(msgspec.json.encode(Incident(kind, message[:_MESSAGE_LENGTH_MAX])) + b"\n")
    except (KeyError, OSError):
        return False
    return True


def read_first_incident(path: Path) -> Incident | None:
    try:
        first_line = path.read_bytes().partition(b"\n")[0]
    except FileNotFoundError:
        return None
    try:
        return msgspec.json.decode(first_line, type=Incident)
    except msgspec.DecodeError:
        return Incident("read_error", f"a read failed, and its record in {path} is incomplete")
