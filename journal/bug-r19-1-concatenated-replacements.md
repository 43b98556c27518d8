# Two replacements by rename were concatenated (R19-1)

**Found by.** A model that tested the fix of T17-6.

**How it showed.** Two mounts each created a file with `O_APPEND`, renamed it onto one absent name, and closed it. The output had both contents.

**Cause.** That fix appended a renamed new file to whatever had been saved since the rename, which could be another replacement.

**Fix.** The close replaces only the version that the rename saw, also an absent one. Otherwise it fails with `EIO`.

**Open.** The first close wins, where the last rename should. A checkpoint at the rename would order the two, but was not tried: it
would also replace a complete target by an incomplete one.

**Test.** `test_close_of_a_renamed_new_file_does_not_extend_another_replacement`, and the expected failure
`test_later_rename_of_an_open_appended_file_replaces_an_earlier_one`.
