# Bugs from blaming a file for a tape service's fault, or the reverse

[Tape limits](tape-limits.md) has what no mover can decide.

## The service's fault failed a file

An unmounted archive (outside 9), a service that could not run its own script (outside 10), and a door's maintenance page (outside 11) each failed intact files. An error now needs a
control: the namespace agrees, or another file is delivered meanwhile. For a lone file, a page that was not HTML still passed; that also needs `HEAD`, and the refusal of a random name.

The reverse retried a bad file for ever (K28). Data that stops at the same byte twice, with another delivery in between, is a failed read. Applying that to errors without data failed
the only requested file of an offline pool, and was undone.

## One file stopped the service

A hung recall (outside 6), a refused path (outside 7) and a broken request (outside 8) were sent first each time. Failed operations now go last, and a batch is bisected. Partial files
blocked the spool (outside 12); evicting those that still progress was rejected, since two could evict each other for ever. Recalls stayed with a mover that lacked the archive's mount or
the spool space (T7-1). A renewed proxy, a moved endpoint and an invalid redirect each needed a restart (outside 14, 15, 25).

A stage command's background recall was killed, because the mover waited for inherited pipes (outside 5). The first fix returned a short chunk for an overlong file, and then waited
for a command whose pipe was full.

## Cancellations repeated reads

Cancelling and resubmitting took 38 reads for 20 files (outside 4), and an outage of ten minutes 20 for 10 (outside 21, T7-4). A cancellation now needs a poll in the same update, and an
online file keeps its pin. For a stage command no order of calls avoids the race, so `cancel` prints those files. A `poll` afterwards was rejected, because it also prints failed ones.
An expired request was cancelled just after its successor was sent, which cancelled both (outside 17).

**First reads are logged as `copies_lost` after a mover's reboot.** An old ledger looks intact, so dropping that cause could hide a real second read (outside 16). A marker in shared memory
tells a restart from an old disk, but a reboot clears it. Only a commit before each read could tell them apart, and a mover must continue without a broker.
