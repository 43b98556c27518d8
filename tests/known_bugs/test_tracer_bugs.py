"""Side effects of the write tracer."""

import os
import subprocess
from pathlib import Path

import pytest

from costage.model.linux import call_libc
from costage.worker import write_tracer
from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.test_local_writes import BARRIER, OVERWRITTEN, job  # noqa: F401

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000


@mark_known_bug("R12-1")
def test_signal_interrupts_no_mapping_of_a_file_run(job):  # noqa: F811
    program = "import mmap, signal; signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 1e-3, 1e-3); "
    program += "[mmap.mmap(0, 1).close() for _ in range(100000)]; signal.setitimer(0, 0)"
    codes = job.run_attempt(f"echo > counts; $PYTHON -c '{program}' <> counts", [0], run_count=2)
    assert codes == [""] or "InterruptedError" in (job.job_root / "log").read_text()
    check_promise(codes == [""], "mmap failed with EINTR")


@mark_known_bug("local 4")
def test_tasks_on_two_machines_may_use_equal_node_local_paths(job, monkeypatch):  # noqa: F811
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    create_tracer, local_directory = write_tracer.WriteTracer, job.directory.parent / "unrelated"

    def create_tracer_with_private_mount(*arguments):
        settings = {"setgroups": "deny", "uid_map": f"0 {os.getuid()} 1", "gid_map": f"0 {os.getgid()} 1"}
        call_libc("unshare", CLONE_NEWUSER | CLONE_NEWNS)
        for name, text in settings.items():
            Path("/proc/self", name).write_text(text)
        call_libc("mount", b"tmpfs", bytes(local_directory), b"tmpfs", 0, None)
        return create_tracer(*arguments)

    monkeypatch.setattr(write_tracer, "WriteTracer", create_tracer_with_private_mount)
    script = f"until test $I = 0 -o -e ready0; do sleep 0.01; done; export TMPDIR={local_directory}; "
    script += f"echo $I | tee $TMPDIR/input; {BARRIER}; echo next $I | tee $TMPDIR/input; "
    script += BARRIER.replace("ready", "rewritten")
    codes = job.run_attempt(script, is_concurrent=True)
    assert set(codes) <= {"", OVERWRITTEN}
    check_promise(codes == ["", ""], "a task failed for overwriting its own file")
