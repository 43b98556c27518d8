# A job submitted above `$TMPDIR` failed the user's other jobs

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** Two jobs failed with "/outputs/demo/1 is incomplete", a path that neither command used.

**Cause.** The collision watcher walked the submit directory into the jobs' mounts, where a refused listing fails every
task.

**Fix.** The walk skips mount points, and the directories of jobs' mounts by their name, since one may be mounted a
moment later.

**Test.** `test_no_mount_below_the_submit_directory_is_listed`.

**Cost.** Overwrites below a mount point of the submit directory are not noticed.
