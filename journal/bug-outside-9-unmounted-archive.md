# An unmounted archive failed intact files after a restart

**Found by** a model that tested tape services and catalogs.

**Symptom.** Movers that started without the archive's file system failed every requested file.

**Cause.** Only a directory that the process had seen was checked, and only in an argument that began with it.

**Fix.** The check needs no memory: a file is missing if its directory has entries and lacks it. An empty or absent root
defers it. For a remote archive, `FaultHistory` defers a symptom that several files have developed since the latest
delivery.

**Test.** `test_archive_that_is_unmounted_at_the_start_fails_no_file`,
`test_files_that_a_remote_archive_all_calls_missing_wait_until_it_delivers_another`.

**Cost.** Two missing files of a remote archive wait until any other file is delivered. A single requested file of a
remote archive that calls everything missing still fails.
With `rest` it does not once the mover has ever downloaded a file, whose
path it now saves (`test_lost_namespace_fails_no_lone_file_after_a_restart`). A recall command [has no such control](tape-limits.md).
