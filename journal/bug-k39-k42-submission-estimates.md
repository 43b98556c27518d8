# A submission accepted `--memory 9TB`, and told a job on small files "now"

**Found by** models that used the commands for the first time.

**Cause.** Only `slot_memory` bounded memory, and it is unlimited by default. The estimate counted bytes, mounts and seeks, but no files.

**Fix.** An agent reports the memory of its host, or of the largest node of its Slurm partition. A staging estimate is at least 5 ms for each file.

**Test.** `tests/unit/scheduler/test_real_hardware.py`, `test_worker_that_exceeds_the_memory_of_every_node_is_refused`.
