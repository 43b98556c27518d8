# A conditional DELETE of a directory removed a later version (T17-1)

**Found by.** A model that tested the gateway.

**How it showed.** A client replaced a file during a `DELETE` of its directory with `If-Unmodified-Since`. The reply was 204, and the new version was gone.

**Cause.** The dates were checked on one listing, and the files of a second one were changed without conditions. `MOVE` and `COPY` did the same.

**Fix.** There is one listing, and each file's change needs the version that it has there.

**Cost.** Such a `DELETE` takes one request a file, and can end with 412 after it has removed some.

**Test.** `test_date_precondition_of_a_directory_protects_a_file_saved_after_the_listing`.
