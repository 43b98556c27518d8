# A restarted mover logged first reads as `copies_lost`

**Found by.** A model that ran random histories.

**Cause.** An old ledger looks intact, so the broker gave that cause to every order of a restarted mover.

**Fix.** A marker in shared memory names the latest read, as for etcd's disk. If the ledger has that read, the mover lists
the reads that had begun, and only those get the cause. A reboot clears the marker; then every order still gets it,
because dropping it could hide a real second read.

**Open.** A read that began in a broker's outage, on a disk that then returned old, leaves no trace anywhere. So it looks like
a read that never began. Only a commit before each read could tell them apart, and a mover must continue without a broker.

**Test.** `test_restarted_mover_logs_no_first_read_as_a_lost_copy`,
`test_marker_tells_a_restart_from_an_old_empty_or_corrupt_disk`.
