# A drain overfilled the remaining servers

**Found by.** A model that tested the operator's tools.

**How it showed.** In a cache full of retained files, a drain gave servers more blocks than their capacity.

**Cause.** Cells moved without a check of space, on the assumption that evictions would follow.

**Fix.** A drain moves a layout's cells only if outputs and retained files fit there or at other sites. Otherwise it restripes or copies each
file that fits, and waits for the others.

**Test.** `tests/unit/scheduler/test_drain_space.py`.

**Cost.** Such a drain waits until space is added or the recall window ends: stopping earlier would cost second recalls.
