# Long steps of the leader caused failovers

**Found by.** A model that tested the control core, and a model that stressed the system (stress 2, 3, 12 and 13).

**Symptom.** A glob over 50,000 directories, a listing of long commands, or the cancellation of jobs with many
dependents deposed one broker after another; with `--after`, without end.

**Cause.** Heartbeats shared the event loop with these steps, and each successor repeated the fenced work.

**Fix.** A thread sends the heartbeats while the event loop computes, for up to 30 s, but not while it is blocked. After
a long step, the next tick waits for the queued reports. The steps are also shorter: a glob reads ahead instead of
making several queries for each directory (1.4 s of CPU time for 100,000 directories, where the old search gave up after
3.8 s), a tick resolves no further dataset once it is overdue, dependents are found once a tick, and a listing cuts its
commands above 8 MiB in total.

**Test.** tests/unit/test_log_writer.py and tests/unit/test_dataset_globs.py. The new search gave the old one's results
for 4,000 random patterns.

**Cost.** A leader in an endless computation is replaced after 32.5 s instead of 2.5 s.

**Notes.** The first read-ahead was slower than the old search for `**`, which returns to the start of each directory.
