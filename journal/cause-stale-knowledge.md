# Bugs from acting on old or missing knowledge of storage

## Unknown counted as healthy

`admin status` exited with 0 before a new leader had examined any output (operator 7), and while an agent was cut off from its own servers (storage 11) or from etcd. A drain
ended after an agent's restart with 90 of 100 MB unmoved (operator 17). Each now counts what it has not verified. The timeout for a lost server restarted at every failover
(T7-2); a start time in place of a duration would count every server as lost after an outage of the whole cluster. [Timeouts across failovers](timeouts-across-failovers.md) has the rest.

## Old counted as current

- A commit trusted the client's word, although one site had been erased since (storage 4). Comparing disk ids misses a rolled-back disk and a skipped server.
- Small saves were written before the broker heard of them, so refused ones filled every disk (storage 2). Removing that path raised a save from 3.7 round trips to 9 or 10.
  [Inline commits](inline-commits.md) brought it back with a reservation.
- A resumed agent's old damage report unsealed a repaired replica, which caused a second recall (history 17).
- A mover deleted its spool file while parity stood in for a paused server, and one more failure lost the file.
- A scan that met a transient `EIO` was saved as the piece's index.
- A repeated `close()` committed twice (clients 27). Comparing checksums was rejected, because a rewrite with equal bytes is a new request.

## Space that nothing counted

Quarantined blocks (storage 1), the parity of one-block outputs (storage 13), a suspended upload (storage 14), removed outputs that a reader still held (stress 14), outputs
in segments (stress 4) and versions that a retry keeps (stress 5) were missing from the accounts. Concurrent versions of one path counted several times (storage 9), and a
removed server still added space (K44). Moved cells overfilled the remaining servers (storage 6, T3-3), and a drain took booked bandwidth and output space (operator 8, T12-3).

Default quotas let two users fill the output space (K41), and other users took a job's `--output-size` (T12-6). Keeping the sum of all reservations free at submission passed that
test, but two users' queued jobs then refused everybody else. [Output space](output-space.md) is now booked at admission. Quotas that an operator sets can still overcommit it.

## Progress mistaken for a stall

On a slow link, a degraded read moved 183 MB for a 25 MB file, because the failure of the missing block expired and cancelled the reconstruction (storage 5). Repairs restarted
after 30 s although data was arriving (storage 16). With that fixed, five still shared the link and none finished; limiting only the required copies failed one run of two.
Repairs now start with one copy. Ten copies also held 47 of a server's 64 buffers, and jobs were revoked (K38).
