"""Open bugs while a site's agent is down."""

import contextlib

from costage.testbed import wait_until
from tests.known_bugs.support import TIMEOUT, archive_dataset, check_promise, mark_known_bug, submit_script


@mark_known_bug("late start")
def test_no_command_starts_after_a_cancellation_while_the_agent_is_down(testbed, tmp_path):
    archive_dataset(testbed)
    script = "test ! -e first || touch second; touch first; until test -e cancelled; do sleep 0.1; done"
    job_id = submit_script(testbed, f": {{file}}; cd $COSTAGE_SUBMIT_DIRECTORY; {script}", tmp_path)
    wait_until((tmp_path / "first").exists, TIMEOUT)
    testbed.faults.kill_process("agent-east")
    try:
        testbed.run_command("west", ["costage", "cancel", str(job_id)], check=True, timeout=TIMEOUT)
        (tmp_path / "cancelled").touch()
        with contextlib.suppress(TimeoutError):
            wait_until((tmp_path / "second").exists, 30)
    finally:
        testbed.faults.restart_process("agent-east")
    check_promise(not (tmp_path / "second").exists(), "a command started after `costage cancel` had returned")
