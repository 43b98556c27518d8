# A block server's memory

## The problem

With seed 2 of the main benchmark, the kernel killed 10 block servers in 7 minutes for exceeding their hosts' memory cgroups. ffe43202 had lost none.
The report did not show the kills. We first blamed the [decoder](source-decoding.md), and the run lost 10 again without it.

## The cause

The servers' resident memory, by mapping, 3.5 minutes into that run. Each figure is the mean and the maximum of 20 servers, in MiB.

| | Run buffers | Main heap | Threads' malloc arenas | Write buffers and Python's objects |
| --- | --- | --- | --- | --- |
| East, 268 MiB a server | 133 | 53; 72 | **52; 70**, in 14; 22 arenas | 47 |
| West, 179 MiB a server | 67 | 50; 68 | **44; 60**, in 11; 14 arenas | 46 |
| East with one heap | 132 | 53; 61 | 0 | 46 |
| West with one heap | 68 | 41; 52 | 0 | 47 |

glibc gives each thread an arena. The read path raises its trim threshold to 62 MB, and `malloc_trim` leaves the free end of such an arena alone.
So each of up to 32 disk threads kept the most that it had ever held. The commit of a small output reads up to 2.4 MB and copies it twice, in whichever thread is free.
That step is new since ffe43202, and one of the kills was inside such a read. We did not bisect.

## Options

| Option | Verdict |
| --- | --- |
| One heap (`M_ARENA_MAX`) | Kept. The GIL serializes allocations anyway. |
| A fixed share for each user of buffers, taken from the run memory | Not built. Copies, fetches, the decoder and group commits may hold 136 MiB together, and west has 68 of run buffers. |
| Reservations that borrow run buffers | Not built. A fetch would reserve 8 MiB and mostly hold one, so every fill would take buffers from scans. It would also have missed this bug, which was in no buffer. |
| **Measure the process, and give up run buffers for the heap's excess** | Kept. It covers any holder, and costs nothing while the heap is small. |

The budget is checked four times a second, so the heap can exceed it for that long. It gives up only free buffers, and keeps 16. In a run of seed 3, only
west's servers gave up buffers: up to 14 of 64, for seconds, during a fill or the rebuild of a disk.

With both changes, seed 2 lost no server and completed all 26 jobs. The report now counts a service that exits without a fault as a violation.
