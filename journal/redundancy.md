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
