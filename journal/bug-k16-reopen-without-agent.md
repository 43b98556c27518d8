# A process without an agent reopened a replaced file's old version

**Found by.** The project's own notes.

**How it showed.** After 3 s without an answer, an open or a mount's `stat` used the process's earlier lookup, although
`catalog import` had returned. So did an open whose lookup was refused, and a delayed reply counted as recent.

**Cause.** A process that reaches no agent cannot tell an unchanged catalog from a changed one, and guessed.

**Fix.** An open outside its job's dataset needs a successful lookup that was sent at most 1 s before the open began,
which is how long the command waits. Otherwise it waits, as a first open does: promise 5 allows a delay.

**Cost.** While no agent of any site answers, best-effort reopens wait, and so do fsspec's range reads, which reopen.
Open files and a job's inputs stay readable; a replacement fails that job.

**An agent that is cut off** answers from its old catalog, but the command has not returned then, and names the site.
An open that overlaps the change may get either version.

**Rejected.** A longer lease makes each catalog change wait for it, and still ends. Letting block servers confirm the
version would make the command wait for every server that is down.

**Test.** `test_process_without_an_agent_does_not_reopen_a_replaced_file`,
`test_open_needs_a_successful_lookup_that_was_sent_within_the_lookup_lifetime`. The test of an isolated site required the
guess; it now reopens reserved files and keeps the best-effort ones open.
