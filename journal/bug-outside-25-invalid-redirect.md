# An invalid redirect ended the mover

**Found by** a model that tested tape services and catalogs.

**Symptom.** A `Location` with an IPv4 address in brackets raised `ValueError`.

**Cause.** The client did not catch it, and any unexpected error of a drive was fatal.

**Fix.** It defers the file. Any other error of a backend takes the drive out of service until its next check.

**Test.** `test_fault_of_the_door_defers_the_file_and_writes_no_wrong_byte`.
