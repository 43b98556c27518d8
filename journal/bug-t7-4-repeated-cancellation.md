# A repeated cancellation released files that the library had read meanwhile

**Found by.** A model that tested tape services.

**How it showed.** The service was down from a job's first `cancel`. Ten files took 20 tape reads.

**Cause.** The retry relied on the poll before the first attempt.

**Fix.** A cancellation needs a poll in the same update.

**Test.** `test_repeated_cancellation_keeps_the_files_that_the_library_has_read_meanwhile`.
