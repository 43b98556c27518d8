# The agent could kill an unrelated session

**Found by.** A model that reviewed the code.

**Symptom.** Shown only by the test, which gives a handle the id of another session whose leader has exited.

**Cause.** `_find_session` trusted a process id whose process was gone.

**Fix.** The id counts only if the supervisor existed at the start of the wait. Otherwise the job's processes are found
by their environment.

**Test.** `test_session_that_reuses_the_id_of_an_ended_supervisor_is_not_killed`.

**Cost.** A process with a cleared environment survives if its reaper and its supervisor are both killed while the agent
is down.
