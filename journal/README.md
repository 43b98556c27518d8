# Journal

One entry for each design decision, with its options, numbers and failures. Start with [the open faults](open-faults.md).
The `cause-*.md` entries group 345 bugs by cause, with their failed fixes. Models found most of them. Commit 8bc3ed73 has one
`journal/bug-*.md` file for each, named by its id, with its symptom, test and cost.

| Entry | Subject |
| --- | --- |
| [architecture](architecture.md) | Departures from the founding design |
| [attempts-and-tasks](attempts-and-tasks.md) | Attempts, tasks and partial results |
| [baseline](baseline.md) | The baseline |
| [benchmark-scale](benchmark-scale.md) | The scale of the main benchmark |
| [block-cpu](block-cpu.md) | CPU time of block traffic |
| [brief-stalls](brief-stalls.md) | Brief stalls, merges and copies beside scans |
| [bugs-block-server](bugs-block-server.md) | Bugs in the block server |
| [bugs-control-state](bugs-control-state.md) | Bugs in the control state and in saving outputs |
| [bugs-interfaces](bugs-interfaces.md) | Bugs in the user interfaces and their security |
| [bugs-read-path](bugs-read-path.md) | Bugs in the read path |
| [bugs-scheduler](bugs-scheduler.md) | Bugs in the scheduler |
| [bugs-simulation](bugs-simulation.md) | Bugs that the cluster simulator found |
| [bugs-tape](bugs-tape.md) | Bugs in recalls and the mover |
| [catalog-corrections](catalog-corrections.md) | Correcting and removing catalog entries |
| [catalog-import](catalog-import.md) | Importing the catalog |
| [cause-complete-outputs](cause-complete-outputs.md) | Bugs in deciding that an output is complete |
| [cause-control-state](cause-control-state.md) | Bugs from trusting the control plane's own disks, members and leader |
| [cause-guessed-intent](cause-guessed-intent.md) | Bugs from guessing what a task meant |
| [cause-library-defaults](cause-library-defaults.md) | Bugs from libraries that skip, normalize or drop silently |
| [cause-mount-versions](cause-mount-versions.md) | Bugs from versions and locks on the mount |
| [cause-recovery-search](cause-recovery-search.md) | Bugs from rebuilding names out of pieces |
| [cause-retries](cause-retries.md) | Bugs from running a task again |
| [cause-scheduler-waits](cause-scheduler-waits.md) | Bugs in which a job waited for ever, or got no notice |
| [cause-stale-knowledge](cause-stale-knowledge.md) | Bugs from acting on old or missing knowledge of storage |
| [cause-tape-errors](cause-tape-errors.md) | Bugs from blaming a file for a tape service's fault, or the reverse |
| [comparison](comparison.md) | Jobs an hour against XCache and stage-then-run |
| [conditional-requests](conditional-requests.md) | Conditional requests |
| [congested-links](congested-links.md) | Task jobs on a congested link |
| [contiguous-runs](contiguous-runs.md) | A run is allocated before its first block |
| [control-api](control-api.md) | Control API: transport, failover and trust |
| [control-plane-cpu](control-plane-cpu.md) | CPU time of the control plane in a small cluster |
| [control-plane-scale](control-plane-scale.md) | The control plane at the design target |
| [cut-links](cut-links.md) | Reads across one cut link |
| [dataset-searches](dataset-searches.md) | Searching for a dataset without stopping the broker |
| [deployment](deployment.md) | Slurm, the operator commands and installation |
| [destination-parity](destination-parity.md) | Where a recalled file's parity is computed |
| [disk-admission](disk-admission.md) | Booking a cost that is not known yet |
| [disk-benchmarks](disk-benchmarks.md) | Single-figure benchmarks on hard disks |
| [disk-scheduler](disk-scheduler.md) | The disk scheduler |
| [divided-fills](divided-fills.md) | A fill of one large file |
| [etcd-voting](etcd-voting.md) | An etcd member's vote after a restart |
| [failure-domains](failure-domains.md) | Failure domains and the second parity block |
| [figures-before-0.4](figures-before-0.4.md) | The figures before release 0.4.0, with their conditions |
| [fills-and-space](fills-and-space.md) | Slow fills and a full cache |
| [first-use](first-use.md) | First use |
| [fsspec](fsspec.md) | Keeping the promises through fsspec |
| [full-cache-stalls](full-cache-stalls.md) | Stalls of a full cache, and the repeated recalls |
| [full-rate-release](full-rate-release.md) | The release at full rate, and each stage's roofline |
| [full-rate-workload](full-rate-workload.md) | The full-rate workload |
| [full-rate-xcache](full-rate-xcache.md) | XCache at full rate |
| [full-size-runs](full-size-runs.md) | Both full-size runs on separate machines, and their next limits |
| [gateway](gateway.md) | The gateway |
| [gateway-failures](gateway-failures.md) | A dead gateway cannot report its failed reads |
| [gateway-processes](gateway-processes.md) | A gateway process for each core |
| [goodput-after-the-redesign](goodput-after-the-redesign.md) | Real runs of the main benchmark, change by change |
| [hard-disks](hard-disks.md) | Hosts and modelled hard disks in the testbed |
| [histories-after-the-rewrites](histories-after-the-rewrites.md) | Histories after the rewrites |
| [history-checker](history-checker.md) | The history checker |
| [history-on-one-machine](history-on-one-machine.md) | A 30-minute history on one machine |
| [hot-files](hot-files.md) | One small file with hundreds of readers |
| [htcondor](htcondor.md) | A third backend; what a real pool corrected |
| [inline-commits](inline-commits.md) | Small outputs cost one commit, and a disk syncs once for many |
| [interleaved-scans](interleaved-scans.md) | Several scans in one file |
| [job-environments](job-environments.md) | Job environments |
| [job-inputs](job-inputs.md) | Secondary datasets, dependencies and exclusions |
| [jobs-without-files](jobs-without-files.md) | `--tasks`, `costage reserve` and Dask workers as jobs |
| [laptop-client](laptop-client.md) | The gateway as a relay of block connections; wheels for macOS |
| [large-inputs](large-inputs.md) | User commands on large inputs |
| [layout](layout.md) | The package layout |
| [limit-rows](limit-rows.md) | Which limits of the guarantees are bugs |
| [limits-and-contradictions](limits-and-contradictions.md) | The verdict on each limit and contradiction of release 0.2.0 |
| [log-archive](log-archive.md) | Archiving the control log on block servers |
| [lost-loads](lost-loads.md) | Loads that did not serve their reads |
| [makespan](makespan.md) | The makespan at full rate, and standstills of a full cache |
| [makespan-attribution](makespan-attribution.md) | Why a real run is slower than its simulation |
| [missed-faults](missed-faults.md) | What the random checks missed |
| [monitoring](monitoring.md) | Where metrics and the status page are served |
| [mount](mount.md) | The mount |
| [mounted-scans](mounted-scans.md) | Mounted scans within 5% |
| [mover-stages](mover-stages.md) | The stages of a tape read |
| [one-read-ahead](one-read-ahead.md) | One read-ahead for every scan |
| [open-faults](open-faults.md) | Open faults, their tests, and missed speed targets |
| [output-contract](output-contract.md) | Unfinished outputs, reruns and closing |
| [output-policies](output-policies.md) | Group directories and the lifetime of outputs |
| [output-space](output-space.md) | Output space is booked at admission |
| [outputs-on-tape](outputs-on-tape.md) | Moving outputs to tape |
| [page-cache-fills](page-cache-fills.md) | How the mount fills the page cache |
| [parity-or-copies](parity-or-copies.md) | Parity or copies, and the block size |
| [pilot-start](pilot-start.md) | Where a pilot's start spends its CPU time, and why the target is missed |
| [pilots](pilots.md) | One connection in place of the job directory; Slurm arrays |
| [plan-distribution](plan-distribution.md) | Deliveries in the order of the plan, and why they were removed |
| [plan-order](plan-order.md) | Starting jobs in the order of the read plan |
| [planning-slices](planning-slices.md) | Planning in short slices |
| [pooled-disks](pooled-disks.md) | Disk time from any site that has the files; why `--site any` missed its rate |
| [prefetching](prefetching.md) | Random and sparse readers beside a straggler |
| [promise-check-after-read-leases](promise-check-after-read-leases.md) | Histories, kills and a second reading of archiving, groups and `root://` |
| [promise-check-after-the-log-archive](promise-check-after-the-log-archive.md) | Histories, power losses and a second reading of the new save and recovery paths |
| [promise-check-of-the-release](promise-check-of-the-release.md) | Histories, old reproductions, upgrades and a second reading of 0.4.0 |
| [promise-coverage](promise-coverage.md) | Which promises were checked, at which commit and how |
| [read-ahead](read-ahead.md) | Read-ahead |
| [read-cost](read-cost.md) | The cost of a read after the rewrite |
| [read-deadlines](read-deadlines.md) | The deadline of a read |
| [read-efficiency](read-efficiency.md) | The cost of a cached read |
| [read-leases](read-leases.md) | Lookups are answered inside the site, and stay linearizable |
| [reader-leases](reader-leases.md) | Readers of an output that is replaced |
| [reads-outside-jobs](reads-outside-jobs.md) | Hot remote files, serial opens, one user's scan, and pins |
| [rebuild-rate](rebuild-rate.md) | What limits a rebuild |
| [recall-benchmarks](recall-benchmarks.md) | Benchmarks that can detect thrash, the stampede and idle drives |
| [recovery](recovery.md) | The search for outputs, which the log archive has replaced |
| [recovery-quorum](recovery-quorum.md) | Witnesses, confirmed copies and excluded servers, in place of two delays |
| [redundancy](redundancy.md) | Restoring redundancy |
| [release-figures](release-figures.md) | Every run for release 0.4.0, and where the time goes |
| [reported-finds](reported-finds.md) | Reported finds that are still open |
| [restriping](restriping.md) | Draining a server whose rows have no spare |
| [review](review.md) | Review against external sources |
| [rolling-upgrades](rolling-upgrades.md) | Cluster versions, the schema snapshot, and a directory for each release |
| [run-timing](run-timing.md) | When a run is loaded |
| [saves-and-spare-parity](saves-and-spare-parity.md) | Saves at full sites, and files without spare parity |
| [scan-admission](scan-admission.md) | Booking the span of scans |
| [scan-failover](scan-failover.md) | Scans beside slow disks, lost hosts and repairs |
| [scan-waits](scan-waits.md) | Where a scan's waiting went |
| [scans-beside-writes](scans-beside-writes.md) | Why writes of lower priority made scans wait |
| [scheduler-rewrite](scheduler-rewrite.md) | The scheduler's rewrite, and the simulation that guided it |
| [scheduling-policy](scheduling-policy.md) | The scheduling policy |
| [second-recalls](second-recalls.md) | Four second recalls that the guarantees permitted |
| [security-limits](security-limits.md) | Limits of the security promises |
| [send-process](send-process.md) | The mover sends from a child process |
| [separate-machines](separate-machines.md) | Runs on separate machines |
| [server-memory](server-memory.md) | Why block servers were killed for their memory |
| [sharing-and-quotas](sharing-and-quotas.md) | Sharing and quotas |
| [short-tasks](short-tasks.md) | What limits very short tasks |
| [simulator](simulator.md) | The cluster simulator |
| [slow-is-failed](slow-is-failed.md) | Leaving slow disks, paths and brokers, and the rate of repairs |
| [small-file-reads](small-file-reads.md) | The start of jobs with small files |
| [small-files](small-files.md) | The block size of small files |
| [small-outputs](small-outputs.md) | Round trips of a small output |
| [source-decoding](source-decoding.md) | Reconstruction at the source site |
| [spool-copies](spool-copies.md) | Delivered files stay in the spool |
| [staging-pacing](staging-pacing.md) | Staging beside reserved reads |
| [staging-rate](staging-rate.md) | One mover at a drive's rate, and fills that do not wait |
| [standard-output](standard-output.md) | A copy of the journal at a second site, in place of tiny outputs |
| [start-up](start-up.md) | The start of a job |
| [starved-tasks](starved-tasks.md) | The task is the unit of starvation |
| [steady-workload](steady-workload.md) | A workload that is bound by disk time at a small site |
| [steering-and-hedging](steering-and-hedging.md) | Steering and hedging |
| [submit-directory-copy](submit-directory-copy.md) | The copy of the submit directory |
| [substitutes](substitutes.md) | Copies of a slow server's blocks |
| [tape-backends](tape-backends.md) | Tape systems that schedule their own drives |
| [tape-faults](tape-faults.md) | Telling a fault of the tape service from a fault of a file |
| [tape-libraries](tape-libraries.md) | Feeding a tape library that orders its own reads |
| [tape-limits](tape-limits.md) | What no mover can decide, the remaining second reads, and the mocks' sources |
| [tape-plan](tape-plan.md) | Planning tape reads by cartridge |
| [task-contract](task-contract.md) | Private task directories, and the return of their files |
| [task-contract-trial](task-contract-trial.md) | An independent trial of the task contract |
| [task-dispatch](task-dispatch.md) | Handing out tasks |
| [test-scheduling](test-scheduling.md) | Running the tests without false failures |
| [timeouts-across-failovers](timeouts-across-failovers.md) | Timeouts across failovers |
| [usage-records](usage-records.md) | Accounting for reads and saves |
| [week-at-600](week-at-600.md) | A wrong model of writes, and what limits the simulated week |
| [whole-results-review](whole-results-review.md) | A second reading of the correctness fixes |
| [worker-metering](worker-metering.md) | Measuring a worker's waiting |
| [worker-results](worker-results.md) | When a worker's result is whole |
| [write-path](write-path.md) | Recalls and saves at the rate of drives and links |
| [xroot](xroot.md) | `root://` in the gateway and in each supervisor |
| [year-of-outputs](year-of-outputs.md) | What a year at 2 million outputs a day costs |
