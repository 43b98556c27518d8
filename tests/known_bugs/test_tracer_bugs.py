"""Side effects of the write tracer."""

from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.test_local_writes import job  # noqa: F401


@mark_known_bug("R12-1")
def test_signal_interrupts_no_mapping_of_a_file_run(job):  # noqa: F811
    program = "import mmap, signal; signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 1e-3, 1e-3); "
    program += "[mmap.mmap(0, 1).close() for _ in range(100000)]; signal.setitimer(0, 0)"
    codes = job.run_attempt(f"echo > counts; $PYTHON -c '{program}' <> counts", [0], run_count=2)
    assert codes == [""] or "InterruptedError" in (job.job_root / "log").read_text()
    check_promise(codes == [""], "mmap failed with EINTR")
