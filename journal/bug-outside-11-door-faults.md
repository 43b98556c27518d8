# Faults of the door counted as corruption

**Found by** a model that tested tape services and catalogs.

**Symptom.** A maintenance page, an empty reply or a lost connection without `Content-Length` failed the file.

**Cause.** Any body with status 200 or 206 went to the spool, whose size check blamed the file.

**Fix.** The length and the range are checked first. Another size is a failed read only if the reply is framed, has the
file's name, is no HTML page, and differs from the replies for other files.

**Test.** `test_fault_of_the_door_defers_the_file_and_writes_no_wrong_byte`,
`test_file_of_another_size_is_a_failed_read`, `test_tape_random_faults.py`.

**A lone file.** A page that was not HTML still failed it. Another size now also needs the agreement of `HEAD`, and the
refusal of a random name (`test_text_page_of_the_door_fails_no_lone_file`).
