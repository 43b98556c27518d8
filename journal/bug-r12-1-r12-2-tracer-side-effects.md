# The write tracer interrupted `mmap`, and stalled opens

**Found by.** A model that reviewed the fixes of scratch files.

**Symptom.** With a timer, Python's `mmap` raised `InterruptedError`. Small I/O on temporary files blocked a task's opens for 14 s.

**Cause.** Every job's shared mappings were traced. Temporary files were watched, and the reaper read inotify's queue until it was empty.

**Fix.** Mappings are traced only for `{file}` runs and checked originals, where the interruption remains possible. Temporary files are
watched only between runs, and the queue is read once.

**Test.** `test_signal_interrupts_no_mapping`, `test_reading_events_ends_although_the_queue_refills`.
