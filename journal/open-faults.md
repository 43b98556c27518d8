# Known faults and misses after the rewrites

## Wrong results and failed reads

- Which gateways a job uses is partly an inference; see [gateway failures](gateway-failures.md).
- Detection of workers that overwrite a file of the submit directory is an inference; see [worker results](worker-results.md).
- With `--output`, tasks still share linked directories, and a data file named by its absolute path is read as edited; see
  [the copy of the submit directory](submit-directory-copy.md).
- Locks on the mount exclude nothing on other machines, so concurrent updates of one output can still be lost there.
- Rollbacks that go undetected: a virtual machine reverted with its memory, and a block device reverted under a mounted file system.
- A merge completes on what remains if the owner removes an output of its dependency while it waits.
- From reading only: if two appenders fsync and one is killed, the other's close marks the output complete; the gateway does not check
  that an HTTP/1.0 client is still connected; an excluded task's marker can hide another task's missing log.
- Seen once, with the logs lost: two remote jobs with `--on-revoke continue` that failed; all brokers on standby, perhaps on a full disk.

## Jobs

- With `--output`, `sh -c 'cp ../cuts.txt o'` fails, and an output that begins with a local file's whole content is refused as an append.
- One corrupt tape file can end a task job before any task has finished, and only the first such file is named.
- Submission accepts `python missing.py` and `--memory 9TB`, and with `--after` also a mistyped dataset. A refused job's copy of its
  directory counts against the quota. `after=job` instead of `job.id` raises a bare `TypeError`.
- A sparse or random job that is too large for its disks is admitted and then revoked. A congested link is not probed before a launch.

## Checks

The [latest history on separate machines](histories-after-the-rewrites.md) was not clean. Open in restores:

- An output that was removed after the backup gets its name back if both of its sites have since lost their disks, and with them
  its tombstones. Its reads block instead of failing.
- Replicas in layouts that the backup lacks are copied, cached files first. Without space for the outputs' copies, the search
  stays open. A failover between a cached file's copy and the deletion of its old pieces leaves both until the search ends.

Less strict than in the release, because their mechanisms are gone: hot-file spreading covers only one-block files, and random page reads
around a failed server may fetch 15 MiB instead of 8. The new test of overlapping datasets got a limit of two thirds after it measured 58%.

## Speed

- At full rate the makespan is [twice the bound](makespan.md), and 35 to 42% of the jobs miss their rate. The median mounted scan waits 4%, so
  little is left for faults. Disks are under 50% busy, slots over 55% empty, and 55 to 89 s pass after the last tape read.
- The [small-file benchmark](small-file-reads.md) gives 46% of the bound, where the release gives 51% on the same machine; its makespan is longer.
- [One cached reader](read-cost.md) gets 54% of a raw socket, sparse cached reads less than half of the release's rate, and paced reads cost 3.1 CPU-s/GB.
- Planning slices have a p99 of 62 to 82 ms, and simulated mean turnaround rose from 1,973 to 3,806 s.
- At the [design target](control-plane-scale.md#after-the-schedulers-rewrite) with tasks, a saturated agent makes a small job behind 5,000 others take 2.3 s. At a tenth of the size, that phase timed out in one of three runs, cause unknown.
- 500 concurrent downloads are slower than before their memory was bounded, and each close of an output on the mount scans all of its
  writer's descriptors; see [large inputs](large-inputs.md).
- The release and XCache were measured at full rate before [the links carried their rate](separate-machines.md#the-link-forwarder). Repeat both.
- The scheduler has about 7,000 lines, and must have fewer than the release's 5,858. `protocol/` lacks the design's packages.
- `find_timely_route` has no measured gain, and is to be deleted.
- With a host down, sparse API scans read 4.0 disk bytes a byte instead of 2.9. Remote reconstruction transfers 1.8 times the bytes.

## What integration taught

- A rebase silently dropped the call that skips occupied job ids. Only the whole cluster suite noticed.
- A test assumed that tasks start in index order. A worker's next task is queued behind its current one, so they do not.
