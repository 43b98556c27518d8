# After an exclusion, a task cannot replace its output without truncation (R21-2)

**Found by.** A model that tested the fix of [R18-5](bug-r18-5-replaced-checkpoint-after-an-exclusion.md).

**How it showed.** After `retry --exclude`, `uproot.recreate`, h5py's `"w"` and `touch` failed on the task's earlier output outside the job's directory.

**Cause.** They open or look up the file before they truncate it, and the fix refuses that lookup.

**Open.** The fix stays, since a wrong result is worse. The error names the file to remove or rename.

**Test.** The expected failure `test_task_may_touch_and_replace_its_output_after_an_exclusion`.
