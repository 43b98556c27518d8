# A killed mount gave a completed job with wrong results

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** `cat {files} | md5sum` exited with 0 after its reads had failed, and the task counted.

**Cause.** The supervisor only polled the mount's process, which exits some time after the FUSE connection or the mount
has ended.

**Fix.** After each command, the supervisor needs a `statvfs` reply, and then checks that the directory is still
mounted. Otherwise the task is lost, and runs again.

**Test.** `tests/cluster/test_whole_results.py`: `test_task_that_loses_its_mount_runs_again`.

**Cost.** One FUSE round trip for each command.
