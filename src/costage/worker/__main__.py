"""`python -m costage.worker`: a pilot. A backend starts it with `TICKET_VARIABLE` and `RANK_VARIABLE`."""

# ruff: noqa: E402

import gc

gc.disable()  # Until `main`: searching the modules for garbage takes a tenth of the imports' time.

import contextlib
import os
import resource
import sys
import traceback

import msgspec

from costage.model.imports import pin_installation
from costage.model.processes import raise_descriptor_limit
from costage.protocol.api import pilot_api as api
from costage.worker.pilot.directory import PilotDirectory
from costage.worker.pilot.link import AgentLink, JoinError
from costage.worker.process.process_tree import kill_descendants
from costage.worker.supervisor import WorkerSupervisor

# The variables that describe the allocation replace the submitter's.
_ALLOCATION_PREFIXES = ("SLURM", "_CONDOR_", "CUDA_VISIBLE_DEVICES")
_LONG_COMMAND_STACK_SIZE = 24 << 20


def _raise_stack_limit(launch: api.Launch) -> None:
    """Linux limits a command line to a quarter of the stack, and to 6 MiB."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)
    if 0 <= soft_limit < min(8 * launch.max_argument_size, _LONG_COMMAND_STACK_SIZE):
        with contextlib.suppress(ValueError):
            resource.setrlimit(resource.RLIMIT_STACK, (_LONG_COMMAND_STACK_SIZE, hard_limit))


def _create_supervisor(link: AgentLink, directory: PilotDirectory, frame: api.AgentFrame) -> WorkerSupervisor:
    launch = frame.launch
    assert launch and frame.thread_counts
    directory.apply_frame(frame)
    launch.environment.update({name: os.environ[name] for name in os.environ if name.startswith(_ALLOCATION_PREFIXES)})
    launch.environment.update(directory.get_variables())
    # The client library, which saves the outputs, finds its configuration and the job's token here.
    os.environ.update(launch.environment)
    raise_descriptor_limit()
    _raise_stack_limit(launch)
    return WorkerSupervisor(link, directory, launch, frame.thread_counts)


def _run_pilot(ticket: api.Ticket, link: AgentLink, first_frame: api.AgentFrame) -> None:
    def apply_frame(frame: api.AgentFrame) -> None:
        with contextlib.suppress(OSError):  # The previous token is valid for another day.
            directory.apply_frame(frame)

    with contextlib.ExitStack() as stack:
        try:
            stack.callback((directory := PilotDirectory(ticket)).close)
            stack.callback((supervisor := _create_supervisor(link, directory, first_frame)).close)
            link.start(apply_frame, supervisor.handle_frame, directory.is_lost)
            closing = supervisor.run_tasks()
        except Exception as error:
            traceback.print_exc()
            kill_descendants()
            link.start()
            reason = str(error) if isinstance(error, OSError) else repr(error)
            closing = api.PilotClosed([], "supervisor_failed", reason.encode(errors="backslashreplace").decode())
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()
        link.save_event(closing)


def main() -> None:
    pin_installation()
    gc.freeze()
    gc.enable()
    ticket = msgspec.json.decode(os.environ.pop(api.TICKET_VARIABLE), type=api.Ticket)
    link = AgentLink(ticket, int(os.environ.pop(api.RANK_VARIABLE)) + int(os.environ.get("SLURM_PROCID", "0")))
    try:
        first_frame = link.join_attempt()
    except JoinError as error:
        print(error, file=sys.stderr)
        sys.exit(error.exit_status)
    _run_pilot(ticket, link, first_frame)
    # Skips the interpreter's finalization, for which the job's end would wait.
    os._exit(0)


if __name__ == "__main__":
    main()
