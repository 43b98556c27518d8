"""`python -m costage.worker JOB_DIRECTORY [RANK]`

With a rank, it takes ready tasks. Otherwise it runs all of the job's shares or, as a Slurm task, one of them.
"""

import contextlib
import os
import resource
import sys
from pathlib import Path

import msgspec

from costage.model.processes import raise_descriptor_limit
from costage.worker.job_directory import JobDirectory, Launch, Share
from costage.worker.supervisor import WorkerSupervisor

# The variables that describe the allocation replace the submitter's.
_ALLOCATION_PREFIXES = ("SLURM", "CUDA_VISIBLE_DEVICES")
_LONG_COMMAND_STACK_SIZE = 24 << 20


def _raise_stack_limit(launch: Launch) -> None:
    """Linux limits a command line to a quarter of the stack, and to 6 MiB."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)
    size = max((sum(len(path.encode()) + 64 for path in share.paths) for share in launch.shares), default=0)
    if 0 <= soft_limit < min(8 * size * launch.command.count("{files}"), _LONG_COMMAND_STACK_SIZE):
        with contextlib.suppress(ValueError):
            resource.setrlimit(resource.RLIMIT_STACK, (_LONG_COMMAND_STACK_SIZE, hard_limit))


def main() -> None:
    directory = JobDirectory(Path(sys.argv[1]))
    launch = msgspec.json.decode(directory.launch_path.read_bytes(), type=Launch)
    rank = os.environ.get("SLURM_PROCID")
    launch.environment.update({name: os.environ[name] for name in os.environ if name.startswith(_ALLOCATION_PREFIXES)})
    # The client library, which saves the outputs, finds its configuration and the job's token here.
    os.environ.update(launch.environment)
    raise_descriptor_limit()
    _raise_stack_limit(launch)
    if launch.supervisor_width:
        rank = sys.argv[2]
        first_index = int(rank) % launch.worker_count
        workers = [Share(first_index + offset, 1, []) for offset in range(launch.supervisor_width)]
    else:
        workers = launch.shares if rank is None else [launch.shares[int(rank)]]
    WorkerSupervisor(directory, launch, workers, int(rank or 0)).run_tasks()
    # Skips the interpreter's finalization, for which the job's end would wait.
    os._exit(0)


if __name__ == "__main__":
    main()
