# One refused path took all movers out of service

**Found by** a model that tested tape services and catalogs.

**Symptom.** Status 500 for one path stopped every recall.

**Cause.** The same batch was sent first each time, and never split.

**Fix.** Failed operations run last. One that fails again after another has succeeded is isolated: it no longer fails
the drive, and its batch is bisected until the path is deferred alone.

**Test.** `test_refused_path_is_deferred_alone`. The reproduction holds.

**Cost.** Until another request succeeds, the mover still counts as out of service.
