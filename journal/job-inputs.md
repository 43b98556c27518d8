# Secondary datasets, dependencies and exclusions

## Problem

Calibration files were recalled one at a time by running workers. A merge had to be submitted by hand after its inputs
were complete. One corrupt tape file failed every attempt of a job. These are choices of structure; none was timed.

## Decisions

**Secondary files are the tail of `Job.file_ids`.** Pins, quotas, removal guards and the agent's reserved set
all read that tuple, so they cover the new files unchanged. A second tuple would have needed a change in each, and a
forgotten one would have lost a pin silently. Only the split into tasks and the window of a task job know the difference.

**A job that waits for another has no files.** A new state would have broken scripts that know the released ones, so it is
`queued`, but outside the planner's queue. The cost: two places took the maximum of the file ids, and one of them stopped
the standby brokers. The cluster test showed both.

**An exclusion keeps the index and size of each removed file.** Splitting the remaining files anew would move files between
finished and unfinished tasks, and so count some twice and others never. Keeping excluded ids in `file_ids` under a mask
would have put that mask into every planning step. A file of a finished task cannot be excluded: the result would still
contain it.
