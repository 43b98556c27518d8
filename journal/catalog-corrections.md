# Correcting and removing catalog entries

## Problem

Entries were permanent. A dump cut inside its last field registered a wrong size, after which every whole dump was refused
(A21), and a file that the archive replaced was served from the cache with its old content (A37).

## Options

| Option | Result |
| --- | --- |
| Update the row, and give it a new content id | Sizes and content ids are copied by file id into replicas, indexes, job inputs and movers' results. Each copy would need an invalidation, and a late result could seal old content. |
| Remove the file id, and add the path with a new one (chosen) | An id stays immutable, as for outputs, so anything late names an id that no longer exists. `retry` must map old ids to new ones. It reruns all tasks, because a new size changes the shares. |

Jobs and recalls end in the delta that commits the removal: a tick later, a job could have completed with both versions.
Replicas are tombstoned afterwards, 2,000 files a tick, because one delta has a size limit. While a process has the delta but
has not indexed the segment, it refuses lookups in the removed id range. Refusing all lookups would have stopped every
open for the minutes that a large import takes.

Replacement is the default, since the dump is the authority on the archive. A dump read with the wrong radix would then
empty the caches and fail every job, so more than 1,000 replacements need an option.

## A wrong assumption

Deleting the replicas seemed enough. But clients cached an archive file's location for as long as it worked, the mount let
the kernel keep its pages for an hour, and the gateway, `get` and fsspec compared versions only for outputs. All of them now
compare content ids. An open outside the job's dataset reuses a lookup for 1 s, and a change waits that long before it
returns. Inside the dataset no lookup is needed, because the job fails.

## A site that is cut off

The command waited only for the agents that answered and followed the log. With one site partitioned it returned 0, and that
site went on serving the old bytes.

| Option | Result |
| --- | --- |
| Agents hold a lease on the catalog, and refuse lookups without it | Any partition would stop all opens at the site, for an event that happens a few times a year. It breaks the availability promise. |
| Commit only while every agent answers | A partition can begin between the check and the commit, and one dead site would keep the wrong content at all the others. |
| Commit at once, and acknowledge when every agent has confirmed (chosen) | Reads never wait. Until the acknowledgement either version is a correct answer, and the operator is told where the old one remains. |

The sites that have yet to confirm are records in the control state. Otherwise a repetition of an interrupted command would find
nothing to change, and succeed. An agent confirms only what is on its disk, because it answers from that disk after a restart.

The review found a second case. After one failed lookup, a client skipped the confirmation of its next open, however much later
that came. It now does so only while lookups keep failing.

## Truncated dumps

A number cut short is still a number, so only the missing line end shows the cut. Refusing every such file would refuse many that
people type, so a last field that is provably whole is accepted. A test cuts seven dumps at every character.

Of 108 generated variants of three dumps, none was misread: 63 gave the clean result, 44 a message with the line or the cause,
and one changed a value on purpose. A file without its last line end that ends in a size is among the refused ones.
