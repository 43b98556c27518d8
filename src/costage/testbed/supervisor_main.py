"""The supervisor's entry point and main loop."""

import fcntl
import os
import select
import signal
import sys
from contextlib import suppress

from costage.model.linux import become_subreaper, open_pidfd
from costage.model.processes import raise_descriptor_limit
from costage.testbed import control, linux
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.network import find_shaping_obstacle

_REAP_INTERVAL = 0.2


def run_supervisor(layout: DirectoryLayout, is_shaped: bool, owner_pid: int) -> None:
    """Run the testbed until a request or SIGTERM stops it, its directory is removed, or a nonzero `owner_pid` exits."""
    try:
        fcntl.flock(os.open(layout.logs, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"a testbed is already running in {layout.root}")
    owner_descriptors = [open_pidfd(owner_pid)] if owner_pid else []
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    raise_descriptor_limit()
    become_subreaper()
    with control.open_listener(layout.root) as listener:
        unshaped_reason = find_shaping_obstacle() if is_shaped else "as requested"
        has_user_namespace = unshaped_reason is None and linux.isolate_network()
        # Imported last: a process that has threads, such as NumPy's, cannot create a user namespace.
        from costage.testbed.supervisor import ServiceSupervisor

        supervisor = ServiceSupervisor(layout, unshaped_reason, has_user_namespace)
        try:
            supervisor.start_cluster()
            while not supervisor.is_stopped and layout.topology.exists():
                readable, _, _ = select.select([listener.fileno(), *owner_descriptors], [], [], _REAP_INTERVAL)
                supervisor.reap_children()
                if listener.fileno() in readable:
                    with suppress(OSError), listener.accept()[0] as connection:
                        control.answer_request(connection, supervisor)
                elif readable:
                    break
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            if not supervisor.is_stopped:
                supervisor.stop_cluster()


if __name__ == "__main__":
    run_supervisor(DirectoryLayout(sys.argv[1]), sys.argv[2] == "shaped", int(sys.argv[3]))
    os._exit(0)  # Finalizing the preloaded modules would only delay `down`.
