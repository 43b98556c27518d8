# A loop of saves, reads and removals starved an admitted job

**Found by.** A model that stressed the system.

**How it showed.** A job waited over 100 s for space in a cache full of evictable files.

**Cause.** A read output stays for 10 s after its removal. Eviction counted those bytes as free, and each new output
took what a deletion freed.

**Fix.** Once a site has had such leases for 10 s without a break, the agent reports all of them, and eviction makes up
for their space.

**Test.** `tests/unit/test_leases.py`: `test_short_leases_that_follow_each_other_are_reported_as_used_space`.
