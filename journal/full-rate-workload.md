# The full-rate workload

**The generator is frozen at commit d3b5f2c.** Tune on seeds 1 to 99, and report on 101 to 103. A later change needs a row
here, and a new measurement of 8d81a88 if it alters a measured workload.

| Change since | Reason | New measurement |
| --- | --- | --- |
| `development` has one cartridge | Repeated mounts took 25 to 30 s of a run meant to last a minute | No figure uses that scale |
| `task_fraction` defaults to 0.5 | `--files-per-task` now exists | None: `--task-fraction 0` gives the measured workload |
| `cold-job` uses tasks | The same | The release has no tasks |

## The problem

The old benchmark had 0.4 MB/s threads and 2 MB files in memory. The release reached 61% of its bound and 1.5x XCache.
At real rates on modelled hard disks it reaches 2 to 8%, and 0.35 to 0.54x (`full-rate-release.md`).

## Decisions

- **One generator.** The small-file workload is its default parameters. For seeds 1 to 3, its jobs, their files, the servers and
  the faults equal the old generator's. Files that no job reads are no longer archived.
- **Proportions by rejection.** Slot time must be 70 to 90% of tape time, and disk time 50 to 70%. Fitting slots and disks to
  each seed would make runs incomparable, so the hardware is fixed and the workload is drawn again, which takes under a second.
- **Twenty disks at each site.** "Two sites with 20 disks or more" could mean 20 in all. Twenty each meets both readings, and
  needs 26 jobs to keep the disks busy enough.
- **Scans repeat over a worker's own files.** A 30 s scan at 10% passes over 15 GB a worker, a quarter of all data. Workers
  could share files, but a task has only its own files pinned, and the workload must be the same with and without tasks. So a
  worker scans its list again with new ranges. The cost: a system with enough memory can serve a repeat without its disks. XCache
  read only 26 to 52% of the spans from disk, partly by skipping; the report prints both sizes. The mounted worker drops its pages.
- **Outputs are fetched and removed.** 3% of 200 GB at two sites with parity is 15 GB, of 37.5 GB of disks. Adding that much
  capacity would give the cache more than half of the data for most of the run.
- **The failed disk stays failed**, as a real one would for days. A reboot pauses a host's servers, then restarts them with an empty page cache.
- **A held slot** counts as waiting only under Slurm, where the allocation shows it. The local backend's slots exist only in
  the scheduler's own records, which the benchmark does not trust. Holding them still lengthens the makespan.
- **Separate machines have two disks a host, and a host for each drive.** iperf3 gave 140 to 310 MB/s between two of our
  machines and about 415 MB/s to or from one, so four disks or two drives a host would have measured the tunnel. With two
  mover hosts, the simulated library does not stop both from mounting one cartridge.

## Known weaknesses

- On separate machines a dataset of up to 120 GB can exceed the smaller site's cache. Such a job fits only with a plan that mixes
  local and remote reads. The release and 24f0933 both refused one (seed 101, job011). XCache is allowed to exceed its capacity there.
- The largest dataset nearly fills the largest cache, so jobs without tasks cannot overlap staging with running. The bound ignores this.
- Nothing has shown that those machines can keep 60 workers on rate: XCache's sequential workers, with 2 s of read-ahead, waited 7 to 9%.
