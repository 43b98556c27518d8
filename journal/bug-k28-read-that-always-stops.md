# A read that always stopped at one byte was retried without end

**Found by** a model that compared this release with the previous one.

**Symptom.** A recall command failed in the middle of one file with an unknown message, and its job waited.

**Cause.** Only known words counted as evidence.

**Fix.** Data that stops at the same byte twice, with another file delivered in between, is a failed read. Without a
delivery, or if other files have recovered from such errors, it takes 30 attempts. A resumed read starts one chunk
early, since a failure without data shows nothing.

**Test.** `test_file_that_stops_at_one_byte_fails_while_others_are_delivered`,
`test_service_that_stops_every_file_at_one_byte_fails_none`.

**Errors without data.** The first fix left these deferred, because a pool that is down looks the same. But a pool has many
files. An error now counts if it outlasts another file's delivery, and no other file has it or has recovered from it
(`test_unknown_error_of_one_file_is_a_failed_read_once_another_is_delivered`, and for `rest`
`test_unknown_error_is_a_failed_read_once_the_library_has_staged_another_file`). [Tape limits](tape-limits.md) has what no
mover can decide.
