# One task's refused HTTPS read failed all running tasks

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** One 409 failed four tasks.

**Cause.** The gateway's reads ran for an unknown caller, so the client library reported the failure for every task.

**Fix.** `WorkerId` carries the task that the request's token names.

**Test.** `test_refused_read_fails_only_its_own_task`.

**Cost.** None.

**Rejected or open.** Keeping the gateway's own record by task was not enough, because the library reports to the agent
too.
