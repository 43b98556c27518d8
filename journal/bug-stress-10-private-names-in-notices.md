# Listings showed the names of other users' outputs

**Found by.** A model that stressed the system.

**Symptom.** `costage queue --all` printed a private path in a revoked job's reason. Staging a hidden dataset name
printed its path.

**Cause.** Only the reason of a failed job was hidden, and a dataset name resolved for everyone.

**Fix.** Another user sees only the planner's reasons for waiting, and notices without their text. A name resolves only
for those who can list it.

**Test.** tests/unit/scheduler/test_privacy.py.
