# Stalls of a full cache

**Problem.** The [full-size run](full-size-runs.md#the-main-benchmark) reached 5.7% of its bound and left six jobs unfinished, while its simulation took 1,085 s.
With 2% of the scanning tasks starved, saves that take seconds and disks at 0.75 of their rate, the simulation shows the same kinds of stall: seed 733 takes
1,300 s, and the seeds 1 to 6 take 1,306 to 1,602 s. In the four slowest, the drives wait for cache space for 530 to 670 s.

All figures here are simulated makespans, one run a seed. For speed, a scratch C copy of `Schedule` priced the plans. One full-size run varies by about 150 s and one
on one machine by 27 s, so **a difference of two means below 100 s, or 15 s, is no evidence**. The changes come from traces.

## What the traces showed

| Stall | Cause | Change |
| --- | --- | --- |
| Jobs wait with "0 B free" beside evictable files | A claim kept every other job from the site, and its own job took nothing until everything fitted. | The claimant copies its files in as space becomes free. |
| A job with all of its files waits 90 s, and then loses them | Tasks ranked before it, and one of them was enough to block its start. | Jobs without tasks that need no recall go first. |
| In an idle cluster, a job evicts 66 to 84 GB of a complete dataset | The first job by fair share was told to fetch everything, and the claimant could not defer a file for even a second. | The job that lacks the fewest bytes goes. The claimant may defer files for as long as its own would take to recall. |
| A claimant that lacks 15 GB waits for 290 s | The wait was the recall time of its whole dataset, and any booking counted as a release. | Both follow the shortage. |
| A job has enough files at its site, but the wrong ones | Each of its workers had one remote file, so the link could not carry them. | Its own files may leave too. |
| A rerun of 5 shares waits 1,000 s | The job released its 114 GB between the attempts. | The next attempt is admitted in the same commit, with the same pins. |
| Saves wait 100 s, and then the job that pins the site is revoked | The other sites had reached their limit for outputs. | The readers of a few files move to other copies. |
| A job is refused after its files were read | Only its first idle plan was tried, and outputs left too little for that. | Plans with a larger margin are tried too. |
| One machine: the last jobs wait 30 s for local space | Any unmeasured job counted as a scan. | Only one that uses the mount waits. |

## Result

With 1% of the scanning tasks starved at full size, and none on one machine:

| Mean makespan, s | Before | After |
| --- | --- | --- |
| Full size, seeds 733 and 1 to 6, whose traces guided the first changes | 1,475 | 1,254 |
| Seeds 7 to 13, which had chosen nothing | 1,283 | 1,238 |
| All 14 with the final rules. The simulated disks had changed meanwhile, so this row flatters or hides an unknown amount. | 1,379 | 1,199 |
| One machine, seeds 1 to 14: all changes but the last | 365 | 364 |
| The last change alone, which adds 0.9 remote scans a run | 364 | 348 |

The [real full-size run](full-size-runs.md#the-main-benchmark-again) completed all jobs, in 1,549 s. No real run on one machine has isolated any of the changes.

## Each rule by itself

57 full-size runs switched six rules off at random. The regression has a term for each seed, and a residual of 97 s.

| Without the rule | Makespan, s | Kept |
| --- | --- | --- |
| Jobs that need no recall go first | +74 ± 31 | Yes |
| The job that lacks the fewest bytes ends an idle cluster's wait | +22 ± 27 | Yes |
| A claimant collects its files, and moves others' | -23 ± 28 | Yes: tests of a full cache without a plan need it |
| A claim holds only against jobs that the plan runs later | -16 ± 28 | No |
| The first job by fair share precedes the plan only once another job arrives | -26 ± 27 | No |
| A guessed cost claims at most 80% of a site's disks | -49 ± 29 | No |

The last three each cured a stall in some trace, and commit c962b095 has them. Without all three, 14 seeds took 1,199 s instead of 1,202 s, and 348 s as before on one machine.

## What failed

| Option | Result |
| --- | --- |
| A new plan only if it costs 1.5% less | One machine: 373 against 358 s, with a five times higher price of overflow. Annealing gains in smaller steps, so two seeds kept a bad plan and took over 450 s. |
| The drives stop at 72% of the caches, to leave room for moves | 1,277 against 1,254 s, and no difference on one machine |
| No job pins the declared space of outputs | Its readers returned to the local copies at once. It would also send scans over links for saves that may never wait. |
| Rows whose servers change slowly, so that disks fill evenly | 91 to 93% of the space at the first full server, but two servers then share 79% of their rows instead of 62%. The rest is half a file. |
| While the drives wait, a job that lacks under 10% of its files claims the space for them | 1,243 against 1,223 s |
| An output's move may evict a later job's file at another site | Not finished. With both sites full, each site's freed space was taken again before the save's next request, and the first job still lost files. |
| Wait for local space only if it is expected soon | 356 against 348 s |
| A longer start deadline; more load in the model; the banker's check for all waiting files | Each within its error, in 89 runs with 12 random factors. That was too few runs. |

**One machine is not limited by these decisions.** With 20% more cache it takes 342 s instead of 365 s, and with three times the cache 319 s.
The drive then still needs 160 s of streaming, 55 s of mounts, 35 s of seeks and 14 s for its failure, and the last jobs wait for slots and disks.

## The repeated recalls were losses

Two real runs at 65c39fcb repeated 2 and 4 recalls within the window. Their logs are gone, but a third run with kept logs logged a repeat with `copies_lost`.
There the kernel had [killed](server-memory.md) three servers on three hosts of one site within 30 s. Readers starved on that file, and it was recalled 25 s after the
last of them counted as lost. Guarantee 4 permits that, and the report counts every repeat.

| Further deaths at one site | Repeats |
| --- | --- |
| Two, in 8 simulated runs of the benchmark | None |
| Three within 20 s, in 8 runs | 5 files, in one run |
| 1,021 lost servers in 400 seeds of the cluster simulator, which knows every block | None without a loss or a failed read |

Only one function evicts a sealed archive file, and it records the deferral. Requiring a record of the loss for each repeat was rejected: any path without one would
block a lost file for a whole window.
