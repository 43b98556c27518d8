# Correct jobs with `--output` failed

**Found by.** The project's own review.

**Symptom.** `../cuts.txt` inside a script was missing. An output that began with a trial result's whole content was
refused as an append.

**Cause.** The copy's parent was the job directory. An append was inferred from the content.

**Fix.** If a text has `../`, the copy lies in a mirror of the original's ancestors, whose entries are links. A private
mapping of each copied match shows whether it was truncated, which inotify does not.

**Test.** `test_script_reads_a_neighbor_of_the_submit_directory_but_cannot_create_one`,
`test_rewritten_output_may_begin_with_the_copied_content`.

**Cost.** Up to 3,000 links for each copy. A new `../file`, which was discarded, now fails its task.
