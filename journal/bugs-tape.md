# Bugs in recalls and the mover

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| A new broker loaded recall times only for files that had a replica. | After the loss of all copies and a failover, the recall had no cause, and the mover refused it until the window ended: 24 h without a readable file. | Reading the code | The cause comes from the control state, not from the index. |
| A drive that blocked for ever kept its orders, because its mover still reported. | Its cartridges were never read, although other drives were idle. | Reading promise 5 against the code | A stall timeout returns the orders and aborts the operation. |
| A partial spool file held its full size, while the scheduler chose another file that did not fit. | A permanent deadlock of the mover. | Simulator, seeds 313, 405 and 850 | Interrupted reads go first. |
| The count of failed reads was per mover. | A drive failure between two attempts allowed five reads of a corrupt file. | Reading the code; simulator, seed 55 | The count travels with a returned order. |
| The retry of a job after a failed recall read the file again without a cause. | An unlogged second read. | Simulator, seed 767 | A failure starts the window too. |
| A mover with an empty disk, or a spool file shortened by a power loss, read bytes again without a log line. | An unlogged second read. | Reading the code | A report says that the ledger is new; resumed reads are logged; waiting spool files are fsynced. |
| A `spool_capacity` above the disk's size read a large file until ENOSPC, again and again. | Unbounded tape reads. | Reading the code | Free space is checked before the read. |
| The simulated library never took a cartridge from a paused mover. | Jobs missed their start deadline beside an idle drive. | Cluster test of a lost mover | An idle drive is dismounted when another needs the cartridge. |
| An output that was rebuilt at another site lost its manifest. | Its name could not be recovered from that replica. | Reading the restore code | The copy fetches the record from a source piece. |
| A mover that restarted with an earlier clock looked overtaken, so the broker ignored the loss of its ledger, and gave it no new orders until the clock caught up. | A second read without a cause. | Simulator, seeds 314 and 1007 | The loss is recorded from any report, and the mover continues from the highest time that the broker has seen. |
| A drive failure during one file also returned another, partly spooled file. | Bytes were read again although no read of that file had failed. | Simulator, seed 5764 | The mover first tries to resume the file, which saves its bytes after a transient failure. If that read fails too, another mover still reads the whole file: moving an unverified prefix would need a data port on each mover, and was not built. |
| A failed recall was recorded as a completion. | Its retry was logged as `copies_lost`, and the metrics counted it as completed. | Reading the code | A `FailedRecall` record gives the cause. |
| Only repairs fetched an output's manifest. | A cached copy that later became durable could not restore the output's name. | Reading the code | Every copy of an output fetches it. |
| All pieces of a write failed while its last block waited for the new pacer. The writer's task ended without an error, which counted as a seal. | The mover deleted the only copy, and the file was recalled again. | History checker on 15 machines | The writer checks after its first pass, and an unsealed end always raises. |
| A drive failed after it had delivered a file's last byte, and the mover returned the order. | Another drive read the whole file again. | The main benchmark, seed 302 | A complete file is verified and kept. |

The first 14 cluster tests (restarts of each role, partitions, cancellation, corruption) all passed at their first run.
Every bug above needs two faults, or a fault that neither crashes nor disconnects anything.

## A complete copy that nobody sealed

Found by the history checker on 15 machines. A mover wrote every piece of a file, and its site was cut off and erased
before it reported that. Only a mover sealed a recall's destination, so the copy stayed unsealed and the file was read again.

The agent now inspects the destinations of assigned recalls three times in each `server_lost_timeout`, and at once when a
recall gets a cause, and seals those that are readable. A mover that starts without its ledger waits 2 s before it repeats a
read. Withholding the orders at the broker was rejected: an overtaken report would have withdrawn them from a working mover.

The simulator had missed this because it permits a second read after any loss of a spool. A scenario test now counts the reads.
