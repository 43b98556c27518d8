# A failing Python program completes its output on the mount

**Found by.** A model that tested the clients.

**How it showed.** After an uncaught exception, `sys.exit(3)` or SIGINT, an output that the program never closed was
complete.

**Cause.** The interpreter closes the descriptor before the process has an exit status. The mount gets the same FLUSH as
for an explicit `close()`, whose return must acknowledge a complete output.

**Fix.** None. These were rejected on paper. /proc shows a finalizing interpreter by its reset SIGINT handler, but not
its coming status, so every successful program that omits `close()` would leave an incomplete output; and `sys.exit(3)`
in a function closes its files before finalization. Marking the output afterwards needs the status of a process that is
not the mount's child, and a reader could see the complete version first. In a job, the status fails the task, so no
selection includes the file.

**Test.** None passes yet.
