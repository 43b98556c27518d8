# A corrupt `attempts-v1.sqlite` stopped its agent

**Found by.** A model that tested damaged disks.

**Symptom.** The agent exited at every start with "file is not a database".

**Cause.** Nothing handled corruption of that file.

**Fix.** The agent verifies the database and every record at its start, and discards a corrupt one. As with an empty
disk, it then finds its jobs in the job directories, and launches none twice.

**Test.** `test_agent_starts_with_a_corrupt_attempt_store_and_keeps_its_job`.
