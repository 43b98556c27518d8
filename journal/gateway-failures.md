# A dead gateway cannot report its failed reads

A job read through HTTPS and skipped errors, as ROOT's `TChain` and coffea do. With its gateway killed, restarted or down
from the start, and after a client's timeout, it ended as `completed` (4 of 4 tests in `test_gateway_jobs.py`). The code that
records a failed read ran inside the gateway.

| Option | Result |
| --- | --- |
| The gateway registers the job with the agent, which fails it when the gateway disappears | Misses a gateway that is down before the first request, and races with the task's exit. |
| Any gateway's outage fails every running job | Complete, but a restart would fail all jobs of all sites, of which few use HTTPS. |
| `https_proxy` points at the supervisor | `http.client` and aiohttp ignore it by default, and it captures the job's other traffic. |
| A seccomp filter reports each `connect` | Complete, but `no_new_privs` breaks setuid programs in jobs, such as `fusermount3`. |
| **The supervisor asks the gateway after each task** | Chosen. The others were not built. |

The question is how long ago the gateway started or last failed a read of this job. No answer is a failure too. It is asked
after the command's exit, so there is no race, and it needs no agent. A thread repeats it each second, to see partitions that heal.

The hard part is which gateways to ask, since a refused connection leaves no trace. Registration covers those that have ever
answered. The rest is inference: an address in the command, its scripts or its environment, or the site's own gateway for a task
that read nothing. The cost is that a task which repeated its requests successfully fails too. The remaining gap is a remote gateway
that was never reached, and whose address the program computes.

Two more cases of the kind: status 429 was not recorded, so a job's request now waits for its turn; and a job's token expired after
24 h in a client that had read it once, so it now outlasts the time limit.
