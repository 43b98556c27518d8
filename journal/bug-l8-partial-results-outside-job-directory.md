# L8: a selection outside a job's directory returned a partial result

**Found by** a review of the documented limits. If tasks saved `/outputs/USER/skims/{index}.root` and one failed, a merge of `skims` succeeded.

**Cause.** Only the path told which job an output belonged to.

**Fix.** An output records that a compute job named it, and counts as partial until that job completes. A user's rename ends that. Older outputs lack the
mark, since a user may have renamed them.

**Rejected.** Refusing the listing of `/outputs/USER`. One checkpoint of a cancelled job would then break every search.

**Cost.** A directory with an unfinished job's checkpoints or logs needs `allow_incomplete` to be searched, except by that job.

**Tests.** `test_outputs_of_an_unfinished_job_outside_its_directory_are_no_selection`, `test_rename_by_the_user_makes_an_output_of_an_unfinished_job_selectable`.
