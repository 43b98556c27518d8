# Tasks fail if they reuse `tmpinput.dat`, or a scratch file with `--output` (R17-6)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** Consecutive tasks that wrote and read `../work/tmpinput.dat` failed, and with `--output` also for `../work/input.tmp`.

**Cause.** Since [the fix of R13-2](bug-r13-2-result-with-scratch-name.md), `tmp` must be a whole word, and `--output` disables the exemption.

**Fix.** None. A name cannot separate `tmpinput.dat` from a result such as `tmpl_fit.csv`, and undoing that fix loses results.

**Test.** The expected failure `test_tasks_may_reuse_a_hidden_scratch_file`.
