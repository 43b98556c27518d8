# A 30-minute history on one machine

`python -m tests.history --duration 1800 --seed 9201 --disks-per-host 3` ran at c13b33e; [the guarantees](../docs/guarantees.md#checking-the-promises)
have its counts. Running it beside other tests was a mistake: it needs about five cores, and the load of the 8-core machine was 40 to 70.

The checker finished, with 15 reports. A model traced the blocked reads through the record of the disks:

- The fault driver was up to 163 s late. It destroyed east and west 39 s apart instead of the planned 115 s, with all servers paused in
  between. `run_schedule` orders only faults with common targets.
- Repair had copied about 340 files by then. Seven outputs had been only at those two sites, and the two faults removed all of their pieces.
- The eighth output was whole. Its read began 0.6 s before the audit's timeout ended the client.

The repeated recall probably followed a paused agent's stale damage report, which is now ignored. Three delayed reads, and two late notices under
`reserve()`, are not explained. The audits after a restore, failed disks and a site's loss did not run. The
[latest run on separate hosts](histories-after-the-rewrites.md) is older, and was not clean either.

## Short histories with a restore and a drain under load

Each had `--duration 170 --think-time 3 --fault-interval 8 --admin-operations restore drain --final-faults`, on the same loaded machine.

| Seed | Faults | Commit | Reads; acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| 4101 | 16, of disks and sites | b57c579 | 3,843; 501 | [Dropped jobs and surplus outputs](cause-recovery-search.md). One late notice, while the machine stalled. Not run again. |
| 4102 | 17, the same kinds | 6242162 | 5,115; 505 | Clean |
| 4103 | 23, also kills | 44958ae | 4,558; 527 | Clean |
| 4104 | 17, of all kinds | 713d03e | 4,955; 698 | [A corrupt file was recalled again](cause-recovery-search.md). Clean after the fix, at f47dd37. |
| 4105 | 22, of all kinds | f47dd37 | 3,324; 476 | Clean |

The load ends on time even if late faults postpone a period, so its last faults may run without load.
