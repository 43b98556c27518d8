# T16-5: an `--output` file displaced another task's output

**Found by.** A model that tested jobs.

**How it showed.** Task 0 saved a file in the directory of task 1, whose `--output` had the same name. The job completed without the first file.

**Cause.** A publication moved any replaced file aside, without the check of other saves.

**Fix.** It fails if the file has another task's data.

**Test.** `test_publication_does_not_displace_another_tasks_output`.
