# Task jobs on a congested link

**Problem.** A link's observation expired 5 s after its backlog, and the forecast returned to the configured rate. A job that had narrowed thereby ended
the backlog, widened again, and started tasks that the link could not carry. The broker also revoked task jobs whole for a link.

| Option | Verdict |
| --- | --- |
| Probe idle links with test traffic | Not built. A probe must reach 1 GB/s to show that a link is whole, at 2 to 4 CPU s a GB on each end, and a slower one would pass for congestion. |
| Keep the observation for 60 s | A link that recovers after 10 s stays throttled for 50. |
| Book twice what the link has carried since its backlog | Chosen. Real traffic is the probe, and a failed step leaves readers 55% of their rate, above the threshold of starvation. |

A link that congests while it is idle is still unknown to its first readers. They cause a backlog within a second or two; those that starve run again.
A task job's remote files now move to a local copy as soon as there is one, and to any other copy if their link is overloaded.

## An idle link

The first readers of an idle link now are its probe too: a job's tasks take a quarter of it, and twice as much every 2 s, or twice its present load.
On a link at 15%, a simulated task then gets more than half of its rate. The steps belong to the job and not to the link, because a trickle of other
traffic proves nothing. They follow time and not load, or a job that reads less than it reserved would never widen. A job without tasks starts jointly
and cannot take steps; the steps kept such jobs waiting, so they are exempt.
