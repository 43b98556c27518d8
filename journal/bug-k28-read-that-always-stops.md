# A read that always stopped at one byte was retried without end

**Found by** a model that compared this release with the previous one.

**Symptom.** A recall command failed in the middle of one file with an unknown message, and its job waited.

**Cause.** Only known words counted as evidence.

**Fix.** Data that stops at the same byte twice, with another file delivered in between, is a failed read. Without a
delivery, or if other files have recovered from such errors, it takes 30 attempts. A resumed read starts one chunk
early, since a failure without data shows nothing.

**Test.** `test_file_that_stops_at_one_byte_fails_while_others_are_delivered`,
`test_service_that_stops_every_file_at_one_byte_fails_none`.

**Errors without data** stay deferred. A second fix counted one that outlasted another file's delivery and that no other file had.
That failed the only requested file of an offline pool, against the promise that a service's fault fails no file, and was undone
(`test_unknown_error_of_one_file_is_deferred_although_another_is_delivered`). A recall command that knows better exits with 65 or 66.
[Tape limits](tape-limits.md) has what no mover can decide.
