# Accounting for reads and saves

No metric had a user, and no log named a file that was read.

| Source of reads | Verdict |
| --- | --- |
| Agents' lookups | A mount locates all inputs of its job, read or not, and a lookup has no byte count. |
| Clients' reports | Lost with a killed process, and optional for the user. |
| Block servers, by user, job and content id | Chosen: 0.22 to 0.34 microseconds for each reply, in two runs of the counter alone. |

An agent collects the counts every 10 s. It stores each batch's id with its rows, and a server repeats a batch until that id comes back, so
a crash of the agent neither loses nor doubles one.

Every agent sees every saved output in the log, so the content id selects the one that records it. Recording at the agent that forwards
the commit would count retries and the outputs of failed tasks. The broker does nothing in either case.

With 10,004 saves, `admin usage` took 0.6 and 0.7 s. The rate of reads was not compared with and without the counter.
