# `costage run` cut long lines

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** Four JSON lines of 4 MB arrived as about 19 interleaved parts.

**Cause.** A partial line above 1 MiB was printed, and another worker's output then began with a newline.

**Fix.** A long line of standard output waits for its end in a temporary file.

**Test.** `test_long_lines_of_concurrent_workers_stay_whole`.

**Cost.** Output without newlines needs temporary space, and appears at the job's end.
