# One-block outputs filled whole sites

**Found by.** A model that tested the storage core.

**How it showed.** Outputs of 250 kB took 86% of the disks with `output_fraction` = 0.5, and cold reads waited.

**Cause.** The limit counted file bytes, but such a file has two parity blocks of its own size.

**Fix.** The site's limit counts each output's footprint.

**Test.** `tests/unit/test_broker_storage.py`: `test_small_outputs_count_with_their_parity_against_the_output_fraction`.

**Cost.** Fewer small outputs fit. Users' quotas still count file bytes.
