# Reads outside jobs, and pins

**Problem.** Every analysis begins with reads that no job has reserved. 300 readers of one remote file moved it over the link 331 times. 24 serial opens
through fsspec took 22 mounts. One user's scan used up the limit on best-effort recalls, so all other cold reads waited for the recall window.

## A hot remote file

| Option | Copies for 300 readers that start together |
| --- | --- |
| Fill after repeated lookups | About 300: all have their remote location before the fill ends. Not built. |
| Fill at the third open, and hold later opens | Over 3, with headers. Not built. |
| Fill at the second open, and hold an open that follows another within 2 s | **2.07, 2.07 and 2.08** (`benchmarks.hot_file`, two cores) |

With the whole testbed and the readers on one core it took 2.8 and 3.3 copies. Holding every second open would make a script that is run twice wait for
a fill at each file. The agent holds a lookup for 1 s, less than a client waits before it asks another agent, and then answers as for a cold file.
A fill that is refused or late delays no further open.

Only an open counts, and not a reader's refresh of its location, or a long read would fill its own file. A job's inputs never count, so the main benchmark has no such fill.
A site has eight at once: a script that reads the headers of 219,000 remote files twice would otherwise queue 400 TB before the fills of jobs. Outputs are not filled,
because every open looks one up, also within one process.

## Serial opens

The mount predicted from its own listings. The agent now does, from the catalog, which serves every interface and also a list that was never listed.
With one file ahead for each opened one, the window doubles too slowly for four interleaved cartridges, so it has four: **8 mounts** for the 24 files.
Reading a mount time's worth of neighbours at every cold read was rejected: it charges a single read for 32 GB, and still takes a mount for every 16 files.

## One user's scan

A fixed share for each user would lower a lone user's limit, and 600 shares have no bound. The limit stays, and a quarter more is open to a user whose own
recalls, counted twice, fit. Each user so leaves as much of the reserve as they hold, like a dynamic threshold in a switch's buffer.

## Pins

| Option | Verdict |
| --- | --- |
| A staging job that stays `running` | Every round would plan it, `--wait` and `--after` would not end, and the deadlock checks would await its release. |
| A new record | It would repeat the job's files, owner, name and permissions. |
| A field of the completed job, which is not archived meanwhile | Chosen. Expiry is an absolute time, so no failover changes it. |
| Pins that yield to a job in an idle cluster | A busy cluster is never idle, and the job's claim would block its site. |

So feasibility is checked twice. A job that fits only without pins waits as `pins`, and claims no space. Pins count with 20% more there, because a job that passes
the check but does not fit its servers is refused after two idle minutes. A drain does not move a pinned replica that tape can replace: it is staged again.

## The rules at commit 6b7a550a

These rules apply to archive files, through every interface, and also to a job's reads outside its datasets.

| Event | Result |
| --- | --- |
| A cold file is opened | It is recalled to the nearest site with space. Such recalls may fill `best_effort_fraction` of a cache in one recall window. A further quarter of that is for users who have recalled little: each leaves as much of it as they hold. |
| A user opens four files of a directory in listing order, the first of them cold | The next ones are recalled in advance: up to four for each opened file. They count against the recall quota. |
| A file of another site is opened twice within ten minutes | It is copied to the readers' site, eight files at a time, without evicting a retained file. Running readers move to the copy within 5 s. |
| It is opened within 2 s of another open | The reader waits for that copy: for up to 5 s plus twice its transfer time, unless that exceeds 30 s or half of the reader's timeout. |
