# Which limits of the guarantees are bugs

The rules of the random checks had been [written from the "Limit" rows](missed-faults.md) of `docs/guarantees.md`, so each
row hid whatever it permitted. A model that wrote none of the code compared every row with the promises and with the source.

## Rows that were bugs

All are fixed.

| Row | What it permitted |
| --- | --- |
| Copies | A dataset or a `get` that named an incomplete output accepted it. A file list from `costage ls` names each file, so a job completed on truncated input. |
| Workers without a supervisor | No notice for a first process that reaches no agent, or for workers that share one worker's rate through a gateway. |
| One site at a time | A repair waited without limit for space that admitted jobs had pinned. |
| Failures during a drain | A second recall although every block was on a disk. |
| A file that the archive replaces | The row did not say that the gateway kept a file's size and checksum for 60 s more. |

## Rows that cannot be fixed

| Row | Why |
| --- | --- |
| The archive's checksum | The archive has no other evidence. A second tape read would break promise 4, and repeat any corruption of the tape itself. |
| Tags | An accident passes once in 2^64. Forgery needs a service host or the site's network, which the threat model trusts. |
| Where verification ends | An unmodified program cannot verify tags. The kernel or TLS carries the bytes from there. |
| HTTPS | HTTP/1.1 has no other way to report an error after the status line. A short body is an error by its standard. |
| One site at a time, otherwise | Two copies survive one loss. A shorter `server_lost_timeout` narrows the exposure, and rebuilds a host at each reboot. |
| etcd; restarts without a quorum | They permit only a wait. Without the absent disks, no member can know that it has the latest commit. |
| A change that times out | A caller that gets no reply cannot know the outcome. The change is atomic, and undoes no later one. |
| Concurrent writers | The results are those of some serial order, and a lost update is refused. |
| Tape | The brief asks for outputs on two sites' disks. |
| What counts as waiting; what is reserved; the form of a notice | Definitions. A worker that has not begun to read is not waiting. |
| No broker or no etcd quorum | An admission without a quorum could book a resource twice. |
| The compute host | The job is reported as failed, which is true. |
| The unit of a recall | Promise 4 permits it after the loss of a block. Lost servers take blocks from every stripe of a row, so the drive would pass over most of the file anyway. |
| A read that is interrupted | Bytes that reached no disk are lost copies. A recall command without `{offset}` is the operator's program. |
| A mover that loses its spool | It follows the promise's definition of a lost copy. |
| Metadata | Only changes give up, with an error. Everything on the way to a read waits. |
| A cut link | Reads continue, and a job that starves gets its notice. |
