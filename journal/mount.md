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

The example's analysis takes 1.7x the local time. A trace shows why: uproot treats the path as a local file and makes
about 800 blocking reads, half of them for basket headers, and each waits about 1 ms for a block server. Through fsspec
the same ranges arrive as a few vector reads.

| Design | Time against a local file |
| --- | --- |
| One fetch a read (kept) | 1.70x |
| The file served from the mount's memory: the floor for FUSE | 1.07x |
| Fetch at least 256 KiB a read | 1.61x |
| Read through small forward gaps, so that read-ahead starts | 1.58x |
| Predict each run's length from the previous runs (commit 1283958) | 1.72x |
| Receive every read on the calling thread (`direct.MIN_RATE = 0`); one run on a loaded machine | 1.79x, against 1.77x |
| `--direct-io`, in the same two runs | 1.56x |

Only fetching the whole file in advance would approach the floor. That triples the bytes of this analysis, and a job's
reservation is for the bytes that it asks for. The two small gains also cost extra bytes and lie within the spread.
