# Output space is booked at admission

**Problem.** Every run of the main benchmark lost 1 to 4 of 26 jobs to "its outputs need 486 MB, but 89.6 MB is left of the default
output quota". Queued jobs reserved their `--output-size` at submission, and held it while they waited minutes for tape.

| `benchmarks.simulation --scale one-machine`, seeds 1 to 6 | Refused of 156 | Mean makespan |
| --- | --- | --- |
| Reserve at submission, refuse on a shortage | 9 | 344 s |
| Reserve at admission, queue on a shortage | 0 | 347 s, for 6% more jobs |

**Decisions.**

- The check is the last one before admission, so a job that waits for reservations still has its files recalled. With the check first,
  the drives would lose that job's orders whenever the output space is booked.
- A shortage that only a removal ends also queues the job, because users do remove outputs (the benchmark's do so after each job),
  and promise 3 refuses only what can never fit. Such a job recalls nothing.
- Strict first-in, first-out order would let one large reservation idle the cluster. Without any order, a stream of small ones starves it.
  So the first job that has waited for its time limit claims the space. The claim is divided by 0.75, because a default quota is three
  quarters of what others leave: with the plain size, small jobs would still fit beside it for ever.
