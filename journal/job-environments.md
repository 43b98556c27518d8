# Job environments

## The problem

The environment was a field of the job's record, so a password reached every broker, every agent, 400 days of job
history and every backup (A33). It was also left out of the comparison of a repeated `--name`, as were the input files, so
a changed submission printed "submitted" and the old result (A18).

## Where to store it

| Option | Verdict |
| --- | --- |
| Erase the field at the job's end | It is on every disk until then, and in the deltas until the next checkpoint. |
| Encrypt the field | Every agent has the key, and the history keeps the value. |
| Send it only to the job's site | The site may be chosen later, and an acknowledged submission must survive a site's loss. |
| **An encrypted etcd key outside the log** | Chosen. It commits in the delta's transaction, and the launch reads the nearest member. |

A burst of more than about 100 jobs in one delta exceeds etcd's limit on operations, and takes further transactions.
The other cost: after the loss of most etcd disks, the agents' copies restore a queued job, but not its environment.

A failed job could be retried for 400 days. At 4,000 jobs a day, an assumed fifth of them unsuccessful and 4 kB each,
that is 1.3 GB in etcd; 30 days are 100 MB.

Deleting a row does not erase it. The migration of format 1 also forces checkpoints, deletes the replaced segment files and
truncates SQLite's write-ahead logs. Its test searches the raw files for zlib streams.

## A repeated name

Any difference in the environment cannot be an error: two logins differ, and no list of their variables is complete. A
variable that the command names is an argument, and so are the input files. For all others the submission returns the
old job, says so, and names them. The comparison uses keyed hashes, so it outlasts the environment.

## The rules at commit 6b7a550a

An environment may hold passwords, so it is not part of the replicated state. The broker encrypts it with a key derived from
`capability.key`, and commits it to its own etcd key together with the job. The agent that launches the job reads it, and
keeps it in the job's directory until the attempt ends. The broker deletes it when the job completes, or 30 days after
any other end. Every broker and agent keeps a copy of the encrypted value on its disk, for a rewrite of etcd.
