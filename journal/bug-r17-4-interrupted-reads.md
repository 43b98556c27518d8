# A signal interrupts a read-only open (R17-4)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** In an `--output` job of two tasks, a C program with a timer got `EINTR` from `fopen`. A copied text file
contained `COSTAGE_SUBMIT_DIRECTORY`.

**Cause.** Since [the fix of R13-1](bug-r13-1-pid-file-read-back.md), such a job's reads are traced, to check its PID files.
A signal whose handler lacks `SA_RESTART` interrupts the wait for the tracer.

**Fix.** None was tried. A seccomp filter cannot select opens by path, and without traced reads these jobs would get
[local 5](bug-r17-3-shared-pid-file.md).

**Test.** The expected failure `test_signal_interrupts_no_read_only_open_of_a_copied_file`.
