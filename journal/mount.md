# The mount

Figures are from an otherwise idle 8-core virtual machine (AMD EPYC, Linux 7.3), on which waking a thread and touching a
new page are both expensive. Repeats differ by up to a factor of two, so small differences mean nothing.

## Why not pyfuse3

The plan was pyfuse3. Its source (3.5.0) ruled it out before any speed did:

- `flush` gets a file handle and no pid. The kernel sends FLUSH for a killed process exactly as for `close()`, so a
  half-written output would be completed.
- It does not handle INTERRUPT, so a process in a synchronous request, such as `close()` at an isolated site, cannot be killed.
- It cannot negotiate `mmap` together with direct I/O.
- It has no wheels. The build took 44 s and needs `libfuse3-dev`, which `make test` cannot install without root.

The 24 requests that we need take about 250 lines (`abi.py` and `channel.py`), checked against `<linux/fuse.h>`,
`fuse_flush` and `fuse_dev_do_write`. Mounting is left to `fusermount3`. With a file served from memory, and pyfuse3 handing
each read to a thread as a blocking client requires, six runs gave these GB/s:

| Reads | pyfuse3 | Ours |
| --- | --- | --- |
| 1 MiB, page cache | 0.23 to 1.19 | 0.21 to 2.78 |
| 1 MiB, direct | 0.55 to 0.91; `mmap` fails | 1.26 to 3.02 |
| 8 KiB, page cache | 0.17 to 0.25 | 0.77 to 1.31 |
| 8 KiB, direct | 0.02 to 0.03 | 0.05 to 0.09 |

## Which close completes an output

| Rule | Verdict |
| --- | --- |
| Every FLUSH | `program > output` closes a spare descriptor first, which completes an empty file. |
| RELEASE | The kernel discards its result, so `close()` would acknowledge nothing. |
| The opener's FLUSH | dash opens the file and its child writes it; a killed child goes unnoticed. |
| The FLUSH after which `/proc` shows no writing descriptor, unless a writer failed | Chosen. Only the known holders and their descendants are scanned. |

A forked pool that merely inherits a file must neither delay nor spoil it, so other holders count only if the file is a
redirection or its opener never wrote.

## Page cache or direct I/O

The first version used direct I/O throughout, because the sequential target is stated for large reads. That was a wrong
guess: a program that reads 8 KiB at a time, as stdio does, got 56 MB/s, about its whole reserved rate.

| Design | 50 MB in 8 KiB reads | 1 GB in 1 MiB reads |
| --- | --- | --- |
| Python API | 0.10 s | 0.36 to 0.46 s |
| Direct I/O | 0.90 s | 0.72 to 1.35 s |
| Page cache | 0.10 s | 1.02 s; 2.3 to 4.3 s on pages that the machine has not used recently |
| The same with synchronous reads, or one request in flight | | 1.10 s, 1.18 s |
| The same with the last block kept in the handle | | 1.14 s |
| The same, pushing 8 MiB ahead with NOTIFY_STORE | | 1.14 s |
| The same with 4 MiB of kernel read-ahead (needs root) | | 1.55 s |

No variant of the page cache helped, which points at allocating and copying pages, not at the request count.

So the mount starts each thread on the page cache, and gives it direct I/O from its next file on if its reads are large.
The first version never switched: the kernel splits a 1 MiB read into an unaligned buffer in two, and the remainder looked
like a small read. With that fixed, three alternating runs on 8 cores of an idle 32-core virtual machine took 0.65 to
0.70 s a GB, against 1.20 to 1.30 s.

## uproot through the mount

Without prefetching, the example's analysis took 1.7x the local time. A trace shows why: uproot treats the path as a local file and makes
about 800 blocking reads, half of them for basket headers, and each waits about 1 ms for a block server. Through fsspec
the same ranges arrive as a few vector reads.

| Design | Time against a local file |
| --- | --- |
| One fetch a read | 1.70x |
| The file served from the mount's memory: the floor for FUSE | 1.07x |
| Fetch at least 256 KiB a read | 1.61x |
| Read through small forward gaps, so that read-ahead starts | 1.58x |
| Predict each run's length from the previous runs (commit 1283958) | 1.72x |
| Receive every read on the calling thread (`direct.MIN_RATE = 0`); one run on a loaded machine | 1.79x, against 1.77x |
| `--direct-io`, in the same two runs | 1.56x |

Fetching the whole file in advance would approach the floor. That triples the bytes of this analysis, and a job's
reservation is for the bytes that it asks for. The two small gains also cost extra bytes and lie within the spread.

## Prefetching baskets

No rule about offsets can predict these reads, but the file can: each basket starts with a key that names its tree, and
the tree lists every basket of every branch. When a read that is not part of a scan returns such a key, the mount loads
that list. Each later miss marks a branch and how much of its baskets is read, and the following baskets of the marked
branches are fetched in vector reads. The list is only a hint: a reply is always the verified bytes of the requested range.

| Option | Verdict |
| --- | --- |
| Parse the tree with uproot | A large import in every job's mount. The three arrays of a branch are found by their shape instead, which gave uproot's own list for files written by uproot and ROOT, and three false baskets in a NanoAOD file with embedded ones. |
| Prefetch with `read_ranges` in threads | Their waits would count as starvation while the program computes. `BackgroundRead` counts a wait only when a read needs the bytes. |
| Push baskets to the page cache with NOTIFY_STORE | Not built, although it alone avoids the FUSE round trips. The store waits for the lock of a page that has a pending READ, so a daemon that is killed at that moment could hang with its readers. The mount would also no longer see which baskets are used. |
| Refill the window 15 ms after a burst of reads | Each burst took 19 ms instead of 23 ms, about 3% of the analysis and within the spread. Not kept. |

Each step's own gain, in three alternating runs on 8 cores of an idle 32-core virtual machine:

| Design | Time against a local file |
| --- | --- |
| Before | 1.82 to 1.96x |
| Only direct I/O | 1.43 to 1.52x |
| Only prefetching, with a preferred I/O size of 4 KiB instead of 32 KiB | 1.32 to 1.50x |
| Both | 1.15 to 1.25x |

So the first pass over a recognized file bypasses the page cache. A repeated read turns the cache back on, because a user
who reruns an analysis gains more from it. The rest is about 600 FUSE round trips of 0.2 to 0.7 ms.

The gain is largest far from the data. One run on a loaded machine read 5 of 220 branches from a 129 MB file that ROOT had
written with zstd, which the design had not been tuned to:

| Reader | At the cache's site | From another site | Bytes fetched |
| --- | --- | --- | --- |
| ROOT's `TTreeReader` | 0.69 s, then 0.83 s | 6.3 s, then 1.7 s | 18.9 MB, then 29 MB |
| uproot | 0.69 s, then 0.51 s | 13.4 s, then 2.1 s | 7.5 MB, then 11 MB |

ROOT's local run includes the mount's one import of NumPy. The extra bytes are neighbouring branches that share a page or
a merged read with a used one. Prefetched bytes that are never read are limited to one window plus a quarter of the bytes read.

## Sequential reads

A direct read of 1 MiB takes about 0.7 ms: 0.35 ms in the reply, in which the kernel pins and fills the program's pages,
0.17 ms in the program, and the rest in the wake-ups of two requests, since an unaligned buffer spans 257 pages and a request
has at most 256. Half of the API's rate allows 0.6 to 0.75 ms.

| Design | Result |
| --- | --- |
| Receive in the I/O thread, so that it overlaps with the reply (kept) | 0.66 to 0.74 s a GB, against 0.77 to 0.78 s, in three alternating runs on an idle 32-core virtual machine. |
| The replying thread receives the next block afterwards | The same gain in four runs, with more code. |
| Poll `/dev/fuse` for 0.5 ms after a reply instead of sleeping (commit 4701c42) | Four runs suggested a gain of 15%. Ten alternating runs of 800 MB gave medians of 0.77 s with it and 0.76 s without, at 15% more CPU time. Reverted. |

## One thread for a sole caller

With the I/O thread, one mount carried about 1.7 GB/s in all. Polling had failed above, and we suspected the other idle
threads: the kernel wakes them in turn, so each request ran on another core. Three runs each, when the API took 0.37 s a GB:

| Design | 1 GB, s | The mount's CPU, s | uproot, s (local: 0.97) |
| --- | --- | --- | --- |
| Before | 0.91 | 1.01 | 1.46 |
| One thread | 0.99 | 1.09 | 1.40 |
| One thread that polls for 0.5 ms | 0.79 | 1.14 | 1.29 |
| One thread that receives the next block after its reply | 0.84 | 0.72 | |
| **All three** | 0.73 | 0.74 | |

One thread alone gains nothing; it makes the other two work. After eight requests from one caller, no second thread listens
unless a request takes 5 to 10 ms. Polling lasts 0.3 ms, and only while the previous request came that quickly, so a paced
reader costs little. The finished version took 0.66 to 0.86 s.

For four readers of 500 MB, a direct reader for each file took 1.23 s instead of 1.59 s. Receiving after the reply made it
2.33 s, since the caller's next request reached another thread, which waited for the lock. It is now for sole callers only: 1.10 s.
The mount's CPU time is then 1.2 s a GB, 70% of it in the kernel.

Not tried, because each needs root to change the kernel's settings: FUSE over io_uring, and a `max_pages_limit` above 256,
which would save the second request of each unaligned megabyte.

## Recalling ahead

`cp -r` of 300 cold files of 20 kB did not finish in 40 s, since each `open` recalled one file. Recalling a directory when
it is listed would break "`ls` never recalls", and recalling it at the first `open` could read terabytes for one file. The mount
instead waits for four cold files opened in listing order, and then keeps as many recalls ahead as files were opened.
The copy now takes 8.6 s, and `tar` 8.3 s.

## The rules at commit 6b7a550a

### Locks

`flock` and `fcntl` locks on an output exclude your processes on all mounts, whichever version of the path each has open. A
lock gives its holder the latest content, unless the file has unsaved writes; if those are an update of an older version, it fails with `ESTALE`.
An `fcntl` request that would deadlock fails with `EDEADLK`. Shared locks on archive files and a job's inputs apply to one mount.

| Event | Result |
| --- | --- |
| A lock is requested | It takes a round trip to the broker. Even a non-blocking request waits out an outage, and 15 s after a failover. |
| A file is unlocked after an update in place, and is still open | Other mounts and tasks stay excluded until the update is saved: by its `close()`, or as an incomplete version after 10 s without an exclusive lock. |
| An output is incomplete while another mount has an exclusive lock on it | An open waits up to 30 s for its completion. An empty one can be opened and locked at once. |
| A directory is locked with `flock` | The kernel grants that itself, also with `-n`. The holder's first lookup or listing of an output then waits for other mounts' holders. After 120 s, that and all later ones under this lock fail with `ENOLCK`. |
| The holder's mount is killed, or reaches no broker for 15 s | Its locks expire. If an output that a holder has read then changes, the holder can change no output. |
| The holder of an exclusive lock, or its child, reads an output or finds it absent, and another client then saves it | The holder's replacement, append, removal or rename onto it fails with `EIO`. Read the output again, and repeat the update. |

The last case needs an expired lock, or a writer that takes none. The open fails, or the `close()` if the other save comes
later. The mount logs that, and it fails a job. Outside a job, if the lock has expired, the other client's version is marked incomplete, since it lacks the update.

SQLite connections on several mounts can share a database if each closes it after writing. WAL mode needs shared memory, and so one mount.
A mount holds at most 10,000 locks.

### Limits

- A mount carries about 500 MB/s of a scan, gaps included, and then takes a core and 800 MB of memory. A reader of less than a tenth
  of each file at 50 MB/s waits for that, and so does any sparse reader on a machine without idle cores. `read_ranges` and fsspec
  transfer only its ranges.
- Other modes, owners and times are accepted and not stored. Links are not supported.
- An empty directory exists only on the mount that created it.
- Renaming a file is atomic. A directory is renamed file by file.
- Writes to a shared mapping after its descriptor is closed leave the output incomplete.
- Each name below `outputs/USER` or a task's directory takes a request to the site's agent, about 2 ms.
  Names in the archive are cached for 1 s, which a catalog change outwaits; after that, a file's lookup waits for an agent.
  Outside jobs, those of a large listing stay valid for 10 s while the agent confirms the catalog; otherwise their directory blocks for that time.
- The mount keeps at most 200,000 files in memory, and every directory that the kernel caches.
- If two mounts replace one output without a lock, the last save wins.
- A task sees only the saved versions of other tasks' outputs, so close a shared output before you release a separate lock file.
