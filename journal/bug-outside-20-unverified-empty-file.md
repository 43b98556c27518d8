# A catalog entry of size 0 was read as empty, whatever its checksum

**Found by** a model that tested tape services, catalogs and etcd.

**Symptom.** `open`, `cat`, `get` and fsspec succeeded with no bytes, and `get` replaced an intact local copy.

**Cause.** A read of no bytes needs no block, so it never waited for the mover's verification.

**Fix.** The agent's lookup compares the checksum with that of no bytes, and reports a failure, which every interface
raises as `IntegrityError`. Refusing the row at the import would not have covered existing catalogs.

**Test.** `test_entry_of_size_zero_is_read_only_with_the_checksum_of_an_empty_file`. The reproduction holds.

**Cost.** None.
