# A former reader's job blocked the owner's removal

**Found by.** A model that stressed the system.

**Symptom.** After `share --remove`, the owner could neither remove nor replace her output, nor cancel the job.

**Cause.** Every unfinished job protected its inputs.

**Fix.** A job whose user can no longer see the output fails when the owner removes, renames or replaces it, in the same
delta. The grant of a file that is already open stays valid, as documented: it covers one immutable version that its
holder could read whole.

**Test.** tests/unit/scheduler/test_privacy.py.
