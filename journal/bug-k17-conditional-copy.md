# WebDAV COPY could copy a version that failed `If-Match`

**Found by.** The project's own notes.

**How it showed.** By reading: a replacement between the check and the open was copied.

**Cause.** The checked content id was not passed to the copy.

**Fix.** The copy refuses any other version.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_conditional_copy_refuses_a_replaced_source`.
