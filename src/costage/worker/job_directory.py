"""The files through which the agent and the supervisors of one job attempt communicate.

The agent owns the directory. The submitter owns `run/`, the only place that supervisors and workers write to.
"""

import glob
import re
from pathlib import Path
from typing import Literal

import msgspec

from costage.model.jobs import Notice
from costage.worker.job_description import JobDescription

STREAMS = ("stdout", "stderr")
_MAX_GATEWAYS_LENGTH = 1 << 16


class Share(msgspec.Struct, frozen=True):
    """The work of one task."""

    index: int
    thread_count: int
    paths: list[str]


class Launch(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    job: JobDescription
    command: tuple[str, ...]
    working_directory: str
    environment: dict[str, str]
    shares: list[Share]
    output_directory: str
    """`/outputs/USER/JOB`"""
    grace_period: float
    worker_count: int = 1
    """Of the whole job, in processes."""
    supervisor_width: int | None = None
    """With `files_per_task`, the workers of each supervisor, which take `shares` in turn."""


class Assignments(msgspec.Struct, frozen=True):
    """What the supervisors of a job with `files_per_task` may start."""

    grant_version: int
    ready_tasks: bytes
    widths: dict[int, int]
    """By rank, the number of tasks that a supervisor may run at once. Any other supervisor ends after its tasks."""


class ShareResult(msgspec.Struct, frozen=True):
    index: int
    reason_code: str = ""
    """Empty if the share succeeded and its outputs are saved."""
    reason: str = ""
    version: Literal[1] = 1
    notices: tuple[Notice, ...] = ()


def _list_task_indexes(directory: Path, suffix: str) -> list[int]:
    stems = (name.removesuffix(f".{suffix}") for name in glob.iglob(f"*.{suffix}", root_dir=directory))
    return [int(stem) for stem in stems if re.fullmatch("[0-9]{1,6}", stem)]


class JobDirectory:
    def __init__(self, path: Path, rank: int | None = None) -> None:
        """`rank` selects the handle and the log of a supervisor that is started by itself."""
        self.path = path
        self.rank = rank
        self.suffix = "" if rank is None else f".{rank}"
        self.assignments_path = path / "assignments"
        self.launch_path = path / "launch.json"
        self.retry_id_path = path / "retry_id"
        self.token_path = path / "token"
        self.locations_path = path / "locations"
        self.config_snapshot_path = path / "config"
        self.gateways_path = path / "gateways"
        """The names of the gateways that the job has used. It exists if the cluster has gateways."""
        self.handle_path = path / f"handle{self.suffix}"
        """Identifies the supervisors to the compute backend. Its creation commits the launch."""
        self.stop_path = path / f"stop{self.suffix}"
        """Exists once the agent has asked the backend to end the supervisors."""
        self.run_path = path / "run"
        self.supervisor_log_path = self.run_path / f"supervisor{self.suffix}.log"

    def list_ranks(self) -> list[int]:
        """Return the ranks of the supervisors that were started by themselves."""
        return sorted(
            int(path.suffix[1:])
            for path in self.path.glob("handle.*")
            if path.stem == "handle" and path.suffix[1:].isdecimal()
        )

    def read_gateway_names(self) -> set[str]:
        try:
            with self.gateways_path.open(errors="replace") as file:
                return set(file.read(_MAX_GATEWAYS_LENGTH).split())
        except FileNotFoundError:
            return set()

    def get_task_path(self, task_index: int, suffix: str) -> Path:
        return self.run_path / f"{task_index}.{suffix}"

    def list_tasks(self, suffix: str) -> list[int]:
        """Return the indexes of the tasks that have a file with `suffix`."""
        return _list_task_indexes(self.run_path, suffix)

    def get_progress_path(self, supervisor_rank: int) -> Path:
        return self.run_path / f"{supervisor_rank}.progress"

    def get_log_path(self, share_index: int, stream: str) -> Path:
        return self.get_task_path(share_index, stream)

    def get_results_path(self, supervisor_rank: int) -> Path:
        """Return the JSON Lines file of a supervisor's `ShareResult`s."""
        return self.run_path / f"{supervisor_rank}.results"

    def get_report_path(self, supervisor_rank: int) -> Path:
        return self.run_path / f"{supervisor_rank}.report"

    def list_report_paths(self) -> list[Path]:
        return list(self.run_path.glob("*.report"))

    def list_results_paths(self) -> list[Path]:
        return sorted(self.run_path.glob("*.results"))
