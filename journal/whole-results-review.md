# A second reading of the correctness fixes

After the fixes of A1 to A40, new directed scenarios ran against a testbed. Each row failed there before its fix.

| Fault | Fix | Rejected option |
| --- | --- | --- |
| A job completed although a worker never closed an output, or a writer on the mount was killed. | A marker file from the first write until the complete save. The supervisor checks it. | An incident from `__del__` misses `os._exit` and signals. |
| A job got the id of an existing directory, also after two restores of one backup. Its result had foreign files. | The submission skips such ids. | A larger skip at the restore misses directories that users named. |
| After a restore and the loss of the job directories, a retry reused an attempt's number: 4 files for 2 tasks. | A retry continues after the highest attempt among the job's outputs. | Skipping numbers at the restore would use up the limit of 10 requeues. |
| `cat MOUNT/outputs/USER/*/*/part` skipped a failed job, with status 0. A recursive search entered `earlier-attempts`. | A refused directory lists aliases that cannot be opened. | Refusing every open would also refuse a file that the user named. |
| After a restore, the outputs of a failed job that is newer than the backup passed as whole. | A directory whose outputs name a job without a record is a partial result. That refuses completed jobs too. | The block servers do not know which jobs completed, and a label for it could be lost with the state. |
| One cut link revoked a remote job: 71% waiting. | A probe after 2 s of silence, and no second probe at the reconnection. | A shorter silence timeout would also close connections to busy servers. |
| A lookup of `/outputs/.git` on a job's mount was denied, which failed the job. | For a job's token, a missing `/outputs/NAME` is not found. | Ignoring the denial would hide refused reads of other users' files. |
| Tasks could not open inputs that are outputs while etcd was paused. | The mount describes them at the task's start. | |
| Tasks that replaced one output completed, and the last commit won. | The broker refuses an unconditional save or a rename over another task's output, and the mount the truncation of its open file. | Moving the replaced file aside would still complete the job. |
| `/metrics` accepted an ended job's token. | The check that all other requests pass. | |

These scenarios found nothing: a retry after its inputs were removed, replaced or renamed; a job that submits a job;
tasks that publish and append while each broker and an agent pause for 7 s; starved short tasks, through the mount and
`costage cat`; processes and the environment after a cancellation.

Not changed:

- Tasks that replace or append to one name were fixed later; see [worker results](worker-results.md).
- An open reader of a replaced output, and a request at a gateway that crashes, get an error and no wrong data.
- A cut-off agent serves an archive file that was corrected meanwhile. Refusing would stop all reads of a cut-off site.
