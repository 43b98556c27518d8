# Timeouts across failovers

## Problem

After the loss of a site, a link that dropped for 4 s each minute prevented every repair: 8 of 8 outputs were still at one
site after 831 s. Each lapse of the broker's lease starts a new core. Silences were committed in whole tenths of
`server_lost_timeout`, so a core that lived for less than a tenth passed nothing on. The earlier test had terms of 0.35
timeouts, and could not see this.

A search for every use of `context.started_at` and of start times in memory found the same mistake, or no record at all,
in nine more places: silent movers, disks that refuse writes, stalled restripes, restripes at a silent site, displaced
replicas, abandoned uploads, the day before cached files are restriped, the wait of an idle cluster for an outage to end,
and the allowance that each new leader gave to a job's time limit.

## Options

| Option | Why not |
| --- | --- |
| Commit the start time once, and count wall time | After a power cut of all sites, every server that boots slowly would count as lost, and its files would be recalled again. |
| Smaller fixed steps | Any step has a shorter term, and a step of 1 s costs 600 commits a server. |
| One committed clock of the time with an active broker | It needs a commit each second for as long as any timer runs, which for one of them is a day. A job's time limit also pauses by itself. |
| **A timer table with steps that grow with the term** | Chosen. |

A timer is committed after 3 s, and then whenever it has grown by 0.5 s or a tenth of this term's part. So a term of any
length loses at most a tenth, and ten minutes cost about 50 small records. The table replaced `Silence` and two fields of
`Server`. A new leader uses a record only after 3 s, in which a process that returned can say so.

## Result

With a timeout of 180 s and an outage of 4 s in every 17, all 8 outputs were at two sites after 279 s (one run; before: none
after 314 s). The remaining 99 s are the outages, and the elections after them.

## Left as it is

Three periods still restart with each term, because they are a grace and not a deadline: the retention of receipts (they
expire after 30 minutes without a failover), the time for which a job waits for a site's lost servers instead of being
refused, and the age of a user's oldest queued job in the fair share.
