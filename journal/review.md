# Review against external sources

A model that wrote none of the code read it against the sources below, and checked its structure with tools.

| Code | Compared with | How |
| --- | --- | --- |
| `store/{etcd,log,log_writer,follower,service}.py`, `broker/election.py` | etcd 3.4.16; the pull requests for the 3.6 and 3.7 upgrade guides | Requests to a running 3.4.16. No later version was run. |
| `agent/compute/slurm.py` | `job_state_string` in Slurm's source | Reading. The options rest on the cluster tests with Slurm 22.05. |
| `access/mount/` | `<linux/fuse.h>`; the reply checks in `fs/fuse/dev.c` | Opcodes, flags, 15 structure sizes and 3 offsets compiled as C static assertions. One flag is newer than the installed header, and was compared by reading. |
| `access/filesystem.py` | `AbstractFileSystem` of fsspec 2027.1.0 | Reading `mv`, `copy`, `get_file`, `walk` and `isdir`, then a cluster test. |
| `tape/rest*.py`, `access/gateway/{tape_api,stage_requests}.py` | The WLCG reference document v1; `TapeRestApiBusiness.cc` of EOS; `StagedFileInfo.java` of dCache; gfal2's polling code | Reading. No EOS or dCache was run. |

## Mismatches, each fixed with a test

| Mismatch | Effect | Fix |
| --- | --- | --- |
| The JSON gateway of etcd 3.4.16, conda-forge's newest, accepts large writes but refuses replies above 4 MiB. | After one such delta, or 256 consecutive deltas or pages of over 16 KiB, no process could load the state from etcd. Reproduced. | Values are stored in fragments of 3 MiB, and a scan halves its limit after a refusal. A smaller fixed limit would not cover one large delta. |
| fsspec's `mv` copies, then removes the sources. | `mv("d/a", "d/")` deleted a saved output, as did a glob moved to its own directory. Reproduced. | `mv` renames each file. |
| squeue prints `RESV_DEL_HOLD` or `REQUEUE_HOLD` instead of `PENDING`. | The start timeout never applied to such a job. | These states count as waiting. Tested with a stub. |
| Any etcd on `PATH` was used, but 3.3 has no learners and 3.7 has no `--experimental-*` options. | The member could not start. | Only 3.4 and 3.5 are used or installed. Tested with a stub. |
| `archiveinfo` must not fail for too many paths. | Status 400 above 10,000 paths. | The reply covers the first 10,000. |
| fsspec's `modified` was missing. | `NotImplementedError`. | Added. |

The mount had no mismatch. Two guesses were wrong: its one-hour attribute cache cannot hold a stale size, because an
import refuses another size; and the mover never stages an empty file, which the specification lets a server reject.

## Second review: changes to outputs

Another model read the code that renames, copies, overwrites and removes outputs, and the direct read path.

| Fault | Effect | Fix |
| --- | --- | --- |
| fsspec expanded an existing name as a glob. | `rm`, `mv`, `get`, `put` and `cat` of `a[1]` acted on `a1`. The new test failed before the fix. | An existing name is literal, and gets the target that a plain name would. |
| `mv` renamed its files without comparing their targets. | Moving `x/a` and `y/a` into one directory, swapping two files, or moving `d/` up while `d/z` and `d/d/z` exist lost a file. The new test failed before the fix. | `mv` lists all moves first, and refuses a collision. |
| The gateway applied `If-Match` to reads only. | A conditional `PUT` or `DELETE` destroyed a newer version. The new test failed before the fix. | `PUT`, `DELETE`, `MOVE` and `COPY` return 412. |
| `get` synchronized the file, but not its directory. | A power loss after `get` and `rm` could lose the only copy. Found by reading; the test checks the calls. | The directory is synchronized too. |

No fault was found in these:

- The mount, in a cluster test: cached pages after an overwrite by another client, append, truncate, and renames onto
  the same path, into a subdirectory, and between a file and a directory.
- An interrupted `get` over an existing file, in a cluster test.
- `client/direct.py`, by reading: each reply is a new `bytes` object, verified against the content id and the block
  number before it is stored or returned. The `put` and `rm` commands were also only read.

One guess was wrong: fsspec's `walk` omits a directory after an `OSError`, but an outage raises another type, so a
recursive `get` fails instead of skipping files. A test now covers that.

## Structure

- Atomic file replacement existed three times, because `store/durable.py` was in a layer that `protocol` and `access`
  may not import. It is now `model/durable.py`, and the two other callers gained its directory fsync.
- Sorting sites by distance existed four times, once in the etcd client. It is now `ClusterConfig.get_distance`.
- vulture found four unused members, now removed. 14 private methods with one-word names were renamed.
- The longest Python file has 423 lines. The repeated runs of lines that were opened are signatures and short preambles.

## Left

- A compressed delta above 64 MiB exceeds etcd's request limit, and the broker would repeat it without end.
- The REST client does not cancel a single withdrawn file, so its pin lasts until `disk_lifetime` ends.
- A stage request that can never fit the cache fails as a whole, although the specification treats each file alone.
- The gateway accepts tokens only; the specification also names X.509 with VOMS. A body above 4 MiB is refused.
- One `path_prefix` serves the REST API and the door, so a dCache whose door and bulk service have different roots is
  not supported.
- After 17 more renames, `BlockingConnection._receive` and several dozen public methods still have one-word names.
- The gateway checks `If-Match` before the change, not in the broker's commit, so another writer can save in between.
- `fsspec.open_files` calls `glob` itself, so it still expands a name such as `a[1]`.
- A copy of an incomplete output is marked complete.
- Five cluster test modules repeat a three-line `topology` fixture.
