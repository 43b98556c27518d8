# Clients 19: `get -r --no-clobber` did not resume a directory that it had created

A model that tested the commands interrupted a copy to a new directory and repeated it. The directory existed by then, so, as
with `cp`, a second copy began inside it, and a recursive analysis counted one file twice.

Comparing the directory's names with the source's would be a guess. Instead `get` puts a marker, named after the source, into
the directory that it creates, and removes it at the end. A repetition that finds it copies onto the directory.
`test_repeated_get_resumes_the_directory_that_it_created` in `tests/cluster/test_file_selection.py` shows it.
