# How the mount fills the page cache

## The problem

`FUSE_NOTIFY_STORE` locks each page, and that wait cannot be killed. A page is locked while its READ is pending. After SIGKILL
no thread answers the READ, and the storing thread keeps `/dev/fuse` open, so the kernel never aborts the connection.
`test_mount_faults.py` reproduced it in two runs of two. Two earlier versions of the test did not: the reader must lock pages inside
the read-ahead window, and the kill must come when a thread is in state D.

## Options

| Option | Assessment |
| --- | --- |
| Abort through `fusectl`, as the supervisor did | It is not mounted in containers, and a user's own mount has no supervisor. |
| A second process that fails the pending requests | The kill of a whole cgroup ends it too. |
| Store through a cloned device | Requests that no thread has read stay queued until the last device closes. |
| **A process without `/dev/fuse` calls `POSIX_FADV_WILLNEED`** | No thread of the mount ever waits for the mount, so any order of kills is safe. |
| The same with faults on a `MADV_HUGEPAGE` mapping, for requests of 1 MiB | This kernel read 4 KiB for each fault. |

`POSIX_FADV_SEQUENTIAL` doubles the kernel's limit, so a MiB takes four requests. With 400 MiB served from memory, three alternating runs:

| | CPU s/GB, mount and requester | The reader's copy of 1 MiB |
| --- | --- | --- |
| Store | 0.45 to 0.60 | 0.26 to 0.29 ms |
| Advice | 0.45 to 0.48, and 0.52 to 0.55 | 0.12 to 0.16 ms |

We expected only a cost. The reader's copy is probably faster because a store marks each page as referenced, so that the first read
moves it to the active list; we did not confirm that.
