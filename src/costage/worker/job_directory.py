"""The files through which the agent and the supervisors of one job attempt communicate.

The agent owns the directory. The submitter owns `run/`, the only place that supervisors and workers write to.
"""

from pathlib import Path
from typing import Literal

import msgspec

STREAMS = ("stdout", "stderr")


class Share(msgspec.Struct, frozen=True):
    """The work of one process."""

    index: int
    thread_count: int
    paths: list[str]


class Launch(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    command: tuple[str, ...]
    working_directory: str
    environment: dict[str, str]
    shares: list[Share]
    output_globs: tuple[str, ...]
    output_directory: str
    """`/outputs/USER/JOB`"""
    grace_period: float


class ShareResult(msgspec.Struct, frozen=True):
    index: int
    reason_code: str = ""
    """Empty if the share succeeded and its outputs are saved."""
    reason: str = ""
    replaced_files: tuple[str, ...] = ()
    """Files of the submit directory that several workers seem to have overwritten."""
    version: Literal[1] = 1


class JobDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.launch_path = path / "launch.json"
        self.token_path = path / "token"
        self.locations_path = path / "locations"
        self.config_snapshot_path = path / "config"
        self.heads_path = path / "heads"
        self.handle_path = path / "handle"
        """Identifies the supervisors to the compute backend. Its creation commits the launch."""
        self.run_path = path / "run"
        self.supervisor_log_path = self.run_path / "supervisor.log"

    def get_log_path(self, share_index: int, stream: str) -> Path:
        return self.run_path / f"{share_index}.{stream}"

    def get_results_path(self, supervisor_rank: int) -> Path:
        """Return the JSON Lines file of a supervisor's `ShareResult`s."""
        return self.run_path / f"{supervisor_rank}.results"

    def get_report_path(self, supervisor_rank: int) -> Path:
        return self.run_path / f"{supervisor_rank}.report"

    def list_report_paths(self) -> list[Path]:
        return list(self.run_path.glob("*.report"))

    def list_results_paths(self) -> list[Path]:
        return sorted(self.run_path.glob("*.results"))
