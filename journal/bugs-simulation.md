# Bugs that the cluster simulator found

A seed's run changes with any change of a core, so each regression test is a unit test, a scripted scenario or a
combination of fault kinds (`test_cluster_scenarios.py`), and not a seed.

| Bug | Found by | Fix |
| --- | --- | --- |
| Draining two servers moved two cells of one row at once. Parity rebuilds only one, so outputs and cached files became `DAMAGED` although every block was on a disk. | `false damage`, 11 of the first 1,000 seeds | Cells move one server at a time, after the agent reports no pending repair. |
| A destroyed site's replica, sealed but not yet lost, counted as one of an output's two. The broker released the replica on draining servers, called the drain safe, and one copy was left. | `unsafe deletion`, 1 of 5,000 | A replica is released only while both others are reachable. |
| A block on a server whose cell had moved was never read again. One more missing block in the stripe made the replica `DAMAGED`. | Reading the code | Before it reports damage, the agent asks every server of the site, waits for a silent one that has lost cells, and repairs from where the blocks are. |
| A drain was called safe while a recall or an upload was writing to the draining servers. The replica was then sealed without its blocks. | `false seal`, 1 of 3,000 | A drain waits for such replicas, and for the inspection that follows their seal. |
| The agent retried deleting a surplus piece on a lost server for ever. Its repair count never reached zero, so no later drain at that site could finish. | `wrong repair count`, 1 of 1,000 | The piece is left to the audit at the server's return. |
| A server that took over a lost one's cells could be too full for their blocks, and nothing was evicted for it. | `unrepaired piece`, 2 of 3,000 | The broker evicts from overcommitted servers. |
| A server that was drained and resumed got new cells before an audit had freed its old pieces. The old blocks stayed in them, unaccounted, and filled it. | `unrepaired piece`, 1 of 10,000 | An old piece is deleted as soon as its replica is whole. |
| `output_fraction` ignored parity. On two servers outputs could fill the whole site, and later saves waited for ever instead of being refused. | `blocked client`, 1 of 3,000 | The limit applies to the capacity less parity. |
| After a site's outage of more than `server_lost_timeout`, the first server to boot made the broker delete every replica that needed the others. | Reading the code; a trace showed a second form | Such replicas stay until no server has returned for that timeout, and a layout has all of its servers up. |
| An output's replica on two lost servers was deleted at once, even though a third site could take the new copy. | Reading the code | It stays until that copy is sealed, unless no other site can take one. |
| The audit deleted the pieces of an empty output, which hold its manifest. | Work on recovering names | They stay; `deleted live piece` checks it. |
| After an interrupted read, the mover chose another file, which did not fit beside the partial spool file. The drive never read again. | `unfinished recall`, 3 of 1,000 | Interrupted reads go first. |
| A recall that moved to another mover restarted its count of failed reads. | `unbounded retries`, 1 of 1,000, and reading the code | The count travels with the order. |
| The retry of a job read a failed file again within its window, without a cause. | `missing cause`, 2 of 1,000 | A failure starts a window. |
| The unfinished replicas of a destroyed site protected their sources from eviction for ever. Jobs and saves waited with "0 B pinned, 0 B retained". | `unfinished job` and `blocked client`, about 1 of 500 | Only sites that are not lost count. |
| A damaged replica without a source kept a job that could never fit from being refused, and that job's claim blocked the queue. | `unfinished job`, about 1 of 1,000 | Such a replica no longer counts as a transfer. |
| A first form of prefetching recalled the files of a job that could not fit beside the outputs. They were evicted to make it fit, and recalled again in every window. | `unfinished job`, about 1 of 120, before the change was committed | Such a job is refused. |
| A full block server charged a repeated write for the blocks that it already held, and so refused every retry of a recall. | `unfinished recall`, about 1 of 500 | The piece's present size is not counted twice. |
| After servers leave, a running job's own pinned inputs fill what remains of a site. Its output, or the new replica of a lost input, then finds no space, and the job waits beyond its time limit until it is cancelled. | `unfinished job`, 2 of 10,000 | An overrun is revoked when its pins keep an eviction for an output or a pending replica from succeeding. |
| A drain at a site without a spare server removed the parity beside a corrupt block, which left an output at one site. | `unsafe deletion`, 2 of 10,000 | The output is restriped (`restriping.md`). |
| A replica with two lost servers in a stripe was discarded although the draining server still held one of the blocks. | `false damage`, 1 of 10,000 | It is restriped from there. |
| The old blocks of moved cells filled a server, so its repairs never finished. | `unrepaired piece`, 1 of 10,000 | Single blocks are deleted; `leaked block` checks it. |
| A failed deletion of a surplus piece counted as a pending repair, so a server with a read-only disk could never be drained. | Reading the code | The next audit retries it. |
| Once all cells of the draining servers had moved, a drain no longer waited for an upload that had written to the old cells. | `unsafe deletion`, 1 of about 1,500 | It waits for every transfer that began before the latest move. |
| A small output, which has no record until its commit, could be written to draining servers and be acknowledged after they had stopped. | Reading the code | Such a commit is refused, and the client repeats it with a reservation. |
