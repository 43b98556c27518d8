# Bugs from libraries that skip, normalize or drop silently

## Selections that omitted files

| Library | Behavior |
| --- | --- |
| fsspec | It expands nothing in a pair of lists, drops missing and surplus sources, skips linked and unreadable directories, and takes `run[1]` for a glob. `pipe` bypasses transactions, and caches' `exists` catches every error. |
| `glob`, `fnmatch` | `EACCES` is ignored (T11-12), and `[^1]` selects the `1`. |
| `normpath` | It drops a final slash, so `t*/` matched files, and `rm -r FILE/` removed one. |
| `shutil.copyfileobj` | It ignores a short write, and takes `EAGAIN` for the end (clients 25, 32). Clearing `O_NONBLOCK` was rejected, since other processes share the flag. |
| `bz2`, `lzma` | An invalid later stream is the end of the file (T11-1). |
| `os.walk`, `shutil.rmtree` | They recurse, and 1,100 nested directories stopped an agent at each start (stress 1). |

A repeated `get -r` began a second copy inside the first (clients 19); comparing names would be a guess, so it leaves a marker. A killed `get` left temporary files (T17-9).
NFS and Lustre may have host-local locks, and NFS lacks `O_TMPFILE`, so the name has the writer's identity.

Catalog imports dropped rows that began with `#N/A` or `####`, or that a quotation mark hid, and a second header swapped sizes and checksums (outside 19, R15-3). A line that may be a row
or a comment is now refused. Parsing TSV without quoting would misread what spreadsheets save. An entry of size 0 was never verified (outside 20); refusing it at the import would not cover existing catalogs.

## Signals and forks

- `threading.Condition` takes its lock in Python code, so Ctrl-C could leak it (clients 17). Using the lock itself was not enough: events, futures and `Thread.start` all use a condition.
- The finalizer of an unclosed `HTTPResponse` dropped 32 of 1,270 signals. A leaked lock of the progress bars and `SpooledTemporaryFile.__del__` were wrong guesses.
- libuv's thread pool crashed a forked child at its exit (clients 20).
- A fork during another thread's import blocked the child (clients 21). The first test hung with and without the fix, and the first fix deadlocked the parent on `logging`'s lock.
- A child lost its open output (clients 18). Renewing the lease at once in the child would still race with the parent's release.
- uvloop logs a fatal error if a handshake arrives in the iteration that cancels its connection. A reset after the handshake did not reproduce it, nor did a server in the same loop.

## HTTP conditions

The gateway read only the first line of `Digest` and `If-Match` (clients 23), ignored WebDAV's `If`, and checked a directory's dates on one listing while it changed another (T17-1).
`If-Match: *` counted as an update of a known version. Each change now needs the version that was checked. See [conditional requests](conditional-requests.md).

It also committed for an HTTP/1.0 client that had gone (K12). A keepalive probe narrows that, and nothing closes it: a client that leaves just before the commit has sent the same packets as
one that waits. That client has no reply, so either outcome is allowed, unless the change undoes a later save; it therefore quotes a revision from the time of the client's last data.

## Rights

A rename moved a private output to a name at which the token could read it (stress 9). Refusing that one directory would have left three other cases, and requiring `storage.modify` breaks
uploads under a temporary name. Reasons and denials named hidden files (stress 10, 15); omitting hidden matches was rejected, because a job would complete on part of its dataset.
A write grant bounded only the number of blocks (K31), and an external user named `admin` could not be banned (outside 26).
