# Restoring redundancy

## The problem

Four directed scenarios left acknowledged outputs at one site for good, although 10,000 simulator seeds had passed: disks
that fail under live servers (A4), two damaged replicas that together have every block (A5), a site that returns empty
without its agent (A6), and a third site full of retained files (A7). In each, the broker judged a replica by something
other than its blocks: whether a process answers, whether one site is whole, whether an agent reports.

The simulator missed them for three reasons. Its write errors always ended before convergence was checked. Its agents
always came back with their servers. And its invariants had the product's own definition of a copy, so two damaged
replicas excused a loss. With lasting `EIO` and `ENOSPC`, 16 of 18 random runs fail on 8d81a88.

## Options

**Who knows the blocks.** Storing each damaged replica's missing blocks in the control state would let every process
evaluate health by itself. Two erased disks of 40, with a million 2 GB files, would be a million records of about 100 block
numbers (computed, not built). So agents ask the servers when it matters (a survey), and only the verdict is committed, as
the replica state `UNRECOVERABLE`. The broker runs the same function on the lost servers alone, which covers sites that
have no server left to ask.

**A disk that cannot write.** Calling it lost is the smallest change, but two merely full disks would then cause second
recalls of readable files. Such a disk is drained instead. A disk that cannot read does count as unreachable: its server
fails the status request, so polls, probes and timeouts need no further case.

**A site without its agent.** Comparing disk ids in remote probes fixes the reported case only: a rolled-back or corrupt
disk keeps its id, and with two storage sites nothing could be rebuilt. Copies already run inside block servers, so another
agent now runs the unchanged reconciler for that site.

**Where to rebuild at a damaged site.** The old code deleted the damaged replica to free the site's one record for the file.
With scattered blocks that would lose the file. The drain's restripe builds the new replica beside the old one, so it is
used for damage too, with the survey as its source.

**Retained files.** A held `Recall` record would keep a destination's space for up to 24 h. A `RecallDeferral` holds none.
It cannot be inferred from a missing replica, since a loss permits the recall at once.

## Wrong guesses

- Erased and corrupt disks at two sites already healed in place on 8d81a88, because the reader combines sites. Only lost
  servers failed. The archive file's second recall was a race that the old code could lose.
- Decoding across different stripe widths looked as if it needed Gaussian elimination. With two sites and one parity block,
  each data block is in two equations, so solving one stripe at a time is complete; `tests/unit/test_health.py` compares them.
- The 2 MiB test write cleared the error of a disk that still refused every real piece. It is now as large as the refused one.
- Keeping damaged replicas broke the scheduler's assumption that an incomplete replica is on its way. One seed in 200 left a
  job queued for good, because its site never counted as settled.
- A restripe that cannot finish at first blocked the repair at any other site. An existing scenario found that.

## Blocks that existed but were not used

- **A lone replica with blocks on a former server** was marked damaged, and so recalled again, if its site could not restripe it or
  its agent had not searched yet. Surveying every lone damaged replica would delay all recalls after a large loss. So only
  a file's last sealed replica within its recall window awaits the agent's verdict. It stays sealed until another site has copied it.
- **The rewritten read planner** used neither a decoded block nor another site's parity as an operand, while the health check
  counted on both. Such a repair never ended. The cluster test met that only for some content ids; a unit test now fixes the cells.

## The rules at commit 6b7a550a

### Health and repair

A file's **failure margin** is the number of further disk failures that all of its stripes survive, with the blocks of all
sites combined (`model/striping/health.py`). `costage stat` shows it, and `admin status` shows it for outputs at fewer than two sites.
Both leave out single corrupt blocks that await their repair.

| Situation | Response |
| --- | --- |
| A disk refuses writes | It leaves the layouts for new replicas at once, and the recalls, fills and uploads that it prevents from sealing move. After `server_lost_timeout` the server is `failed`: its cells move as in a drain, and it serves what it can still read. |
| A disk cannot read, or hangs | Its server counts as unreachable, and is lost after `server_lost_timeout`. |
| No replica is whole | An agent asks every server of the file's sites for its blocks. If they suffice, the file is rebuilt from them. |
| An output is whole at fewer than two sites | It is rebuilt in place, else at another site, else in a new layout of the damaged site. This ignores `output_fraction`, and evicts any cached file that no admitted job has pinned. |
| For 6 s, an agent is silent or misses a server that answers other sites | The broker makes another site's agent its **deputy**, which audits and repairs those servers. |
| A replica cannot be repaired in place | It stays until its space is needed, or its site needs the file again. If its servers return first, it is whole again. |

### Disk faults

The client verifies every byte against tags that were computed from the archive copy, so no disk fault gives wrong data.

| Fault | Response |
| --- | --- |
| A flipped, shifted or swapped block | The client reads parity or another site, and reports the block. The server verifies the piece itself and quarantines the corrupt blocks: it removes them from the index and erases nothing. The agent has them rebuilt from parity, another site or tape. The piece is then rewritten if more than 5% of it is quarantined. |
| A truncated or missing piece, or a read error | The same, detected by the server. A read error counts only if it repeats while the disk's label is readable. Blocks that become readable again leave quarantine at the next scrub. |
| Corruption that no read touches | The scrubber reads every block at 3% of the server's rate, 20 MB/s at most, while the disk is idle. A block that is in the page cache is checked there. |
| A full disk or a write error | The write fails with the error's name and leaves nothing visible. The server keeps serving reads, also from a file system that has become read-only. It reports the error until a test write as large as the refused piece succeeds. |
| A disk that cannot read, or an operation that takes over 120 s | The server answers status requests with the error, and so counts as unreachable. It quarantines nothing. |
| A failure of an idle disk | The server writes one page, and reads one past the page cache, every 10 s. |

### Block servers

To **add** one, add it to `servers`, run `admin init` and `admin join`, and install the host. Then copy the configuration
to the head hosts. Nothing needs a restart.

To **reboot** a host, or to take a site down, for longer than `server_lost_timeout`:

```sh
costage admin maintenance disk0.east.example --for 2h     # or a site's name; --for 0s ends it
```

Its block servers and movers then count as lost no earlier than that timeout after the end, so nothing is moved, deleted
or recalled again. The command warns if files would be unreadable at the site, or if repairs are pending there, as they
are just after another host's return. While a whole site is down, its outputs have one reachable copy. `admin status` warns
while those servers and movers are down, but they raise no alert of their own. Once they are back, it only prints a notice.

To **close** a site to jobs, set its `slots` to 0 and restart the brokers. Queued jobs then wait, and new ones are refused.

To **remove** servers, name them, their host or their site:

```sh
costage admin drain server-east-0 && ssh disk0.east.example systemctl disable --now costage-server-east-0
```

`drain` moves the blocks, and exits with 0 only when stopping and erasing the servers loses no output, breaks no admitted
job and causes no repeated recall. Until then it prints what it waits for. It fails after `--timeout`, and the servers
keep draining until `costage admin resume SERVER...`. Delete a removed server's entry; `admin status` omits it once it is
lost.

Where a stripe spans all of a site's servers or hosts, its blocks have no other server. `drain` then
rewrites outputs, inputs of admitted jobs and the last replicas of recently recalled files in narrower stripes on the
remaining servers, and verifies each block. This advances only while the command runs. Outputs and last replicas that do
not fit go to another site. Other cached files stay with less parity, or are damaged if more than parity covers leaves.

A **failed or full disk** needs no command: `admin status` names it, and its blocks are rebuilt after
`server_lost_timeout`. Start the server again on an empty disk. Where no other server can take the blocks, as after the
loss of one of five hosts, outputs are restriped narrower at once, and cached files after 144 such timeouts (a day).
