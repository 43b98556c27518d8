# L8: a selection outside a job's directory returned a partial result

**Found by** a review of the documented limits. If tasks saved `/outputs/USER/skims/{index}.root` and one failed, a merge of `skims` succeeded.

**Cause.** Only the path told which job an output belonged to.

**Fix.** An output records that a compute job named it, and counts as partial until that job completes. A user's rename ends that. Older outputs lack the
mark, and are [judged by their times](bug-t15-4-partial-results-of-earlier-releases.md).

A model that tested this found shell patterns that meet no refused listing and no alias, such as `skims/*/a` (R8-7). The mount therefore refuses such a
file for 30 s to a process that has listed a directory above it, and to its descendants. A first open after that time, or after `find | xargs`, succeeds.

**Rejected.** Refusing the listing of `/outputs/USER`. One checkpoint of a cancelled job would then break every search.

**Cost.** A directory with an unfinished job's checkpoints or logs needs `allow_incomplete` to be searched, except by that job. A shell's completion counts
as a listing. So does Python's import from its working directory, which makes the requests of `glob.glob` (R12-4, open).

**Tests.** `test_outputs_of_an_unfinished_job_outside_its_directory_are_no_selection`, `test_rename_by_the_user_makes_an_output_of_an_unfinished_job_selectable`.
