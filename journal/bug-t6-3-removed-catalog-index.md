# A removed catalog index hid later imports

**Found by** a model that tested the fixes of local corruption.

**Symptom.** After both index files were deleted under a running agent, its site missed imports and removals.

**Cause.** Each thread opens its own connections by path. A new thread created new files, and the others kept reading
the deleted ones.

**Fix.** A new connection must find the inodes that the others have open. Otherwise the index is rebuilt.

**Test.** `test_threads_never_use_different_files_after_a_removal`.
