# A starved worker that caught up at once got no notice

**Found by.** The history checker, in one run of CI.

**How it showed.** A worker waited 9.1 s in its first open, got 41% of its rate in its first 10 s, caught up, and had no notice. Only the windows that
began within 0.25 s of that open were below half of the rate, because a worker catches up at many times its rate.

**Causes.**

- The first 0.5 s of a lookup count as a round trip, so the meter began its first window up to 0.6 s after a delayed lookup.
- It checked only the windows that begin at a sample.
- The history's worker timed the client's imports as part of its first read. They took 1.2 s on a busy machine, and are no wait for data.

**Fix.** The first window includes the beginning of the lookup. Each check covers all windows that end between two samples: it counts the bytes that all
of them contain, and the waits that any contains. The history's worker imports before it reads; the checker is unchanged.

**Rejected.** Exact arrival times would need a log of every read in shared memory. A tolerance in the checker would weaken the promise.

**Tests.** `tests/unit/test_starvation.py`: `TestWindowsBetweenSamples`, `test_wait_before_a_burst_counts_in_full`.

**Cost.** A worker that always waits can be revoked at up to 51.3% of its rate, or 54% in its first window. One that waits in short intervals can be revoked
for waiting 48.8% of the time. The samples that a stalled supervisor skips are still interpolated.

## Tests that could fail by chance

All are in `tests/cluster/test_waiting.py`.

| Test | Cause | Now |
| --- | --- | --- |
| Near the threshold | Overloaded servers prefer earlier jobs. The third got 839 kB/s and waited 98%, so it was rightly revoked before it had timed one read. | Such a job must be revoked, after a whole window. |
| Near the threshold | The reader's timing included its CPU time and its wait for a CPU. | Both are subtracted, and the limit is lower. |
| Near the threshold | After the slow servers of the previous test, its jobs could read from another site, and never waited. | It waits until the broker expects the full rate again. |
| Paused mount | The test had 2 s to pause the mount. | The worker waits for the pause. |
| Short processes | A `cat` had to wait longer than its imports took. | Each is forked after the imports. |
