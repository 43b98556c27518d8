# Signals interrupted `shutil.copy2` (R13-7)

**Found by.** A model that tested the fixes of local files.

**Symptom.** A program with an interval timer got `InterruptedError`.

**Cause.** The fix of local 2 traced every `utimensat`, since a seccomp filter cannot read the times.

**Fix.** That fix is undone, and local 2 is open.

**Test.** `test_signal_interrupts_no_timestamp_change`.
