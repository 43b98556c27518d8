# Bugs from versions and locks on the mount

An output is a series of whole versions, while the kernel has inodes with pages and locks. [The mount](mount.md) has the design.

## One inode, several versions

A reader got the old start and the new end of a replaced file (clients 8). A source for each handle does not help, because pages belong to the inode. So a first or
truncating writer gets a new inode. Each exception to that came from a regression:

| Case | Rule |
| --- | --- |
| Two spools for one path; the earlier writer's close undid the replacement | A writer joins a node that is being written. Joining whenever a node has writers fails, because RELEASE comes late. |
| A read-only SQLite connection missed committed rows | An update in place joins readers that hold a lock. |
| `tail -f` did not follow | An appender joins a reader at the end of the file. |

A spool that a reader kept alive also kept its unconditional base, and erased another client's append (clients 1). A node served its spool after a merge had added other
bytes (clients 2). An `O_TRUNC` open counted as no change (history 14). A rename published the previous version of a rewritten file (history 15), and a spool that was
created during a rename kept the old path (clients 36). `test_random_operations_match_a_model` covers this kind.

Giving an open for update a second spool with the latest version reversed one thread's rows, and was undone (T17-7, R21-1).

**R19-1 is open.** A new `O_APPEND` file that is renamed while open first replaced a later save (T17-6). Appending to that save concatenated two replacements. The close now
replaces only what the rename saw, so the first close wins where the last rename should. A checkpoint at the rename would replace a complete target by an incomplete one.

## Locks

Locks first excluded only one mount (K1). Making the holder's changes conditional was not enough: creations were unconditional, and shells ignore a failed `close`.
The broker now grants each lock, from memory, for 15 s. Records in etcd would cost a commit for each of SQLite's locks, and locks without an expiry would outlive a lost
machine. An incomplete version at each open would refuse readers during every update. The conditions stay as the fence for an expired lease.

A late listing replaced a locked inode (clients 12), so locks go by path. SQLite lost a commit when the lease of an unsaved update ended, and took a new inode number for a
moved database (R6-11, R6-12). A save at each unlock was rejected, because it sends the whole file for each transaction.

**R6-8 is open.** The kernel handles a FUSE directory's `flock` itself, so the call can neither wait nor fail. The mount reads the caller's `fdinfo` and gets the grant at the next
lookup. `/proc/locks` blocks all lock calls of the machine while it is read. Waiting in LOOKUP deadlocked two mounts, so the wait is in GETATTR.

## Cached names and signals

The kernel kept archive names for an hour (clients 34), and a removed directory for a second (L6). A process without an agent reopened a replaced file from its own cache (K16);
a longer lease would delay every catalog change, and confirmation by block servers would wait for each one that is down. The kernel does not restart an interrupted FUSE
request, so freeing a caller at a handled signal made files look missing (clients 26).

uproot pickles only a URL and opens caches' copies itself, so a tree mixed two versions, also through `zip://` and `dir://` (clients 14, R14-2). Pickling the file system's
versions did not help. The source now records its version at the first read. Pinning downloads was rejected, since a persistent cache has copies of unknown versions.
