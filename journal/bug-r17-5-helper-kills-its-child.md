# A task fails if its helper's child gets SIGKILL after the command (R17-5)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** A script ends with `kill $!`, and the helper kills its own child with SIGKILL, by a handler or `PR_SET_PDEATHSIG`, without
waiting for it. The task fails as `background_process`, in some cases only by chance. `kill $!; wait` avoids it.

**Cause.** Since [the fix of unnoticed kills](bug-unnoticed-background-kill.md), SIGKILL counts as the command's own only if it was sent
before the reaper saw the command's exit.

**Fix.** None was tried. An exit status does not name the signal's sender, so this looks like the OOM killer's SIGKILL to a writer.
Undoing that fix would let such a task complete with half of its result.

**Test.** The expected failure `test_terminated_helper_may_kill_its_child`.
