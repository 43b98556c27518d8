# `get PATH /dev/stdout` replaced the redirection's target

A model that tested the commands redirected several copies into one file, and only the first arrived. `get` resolved the link
to a regular file and renamed a new one over it. Reopening it, as `cp` does, would truncate the earlier output instead.

A path that links to one of the process's descriptors is now written through that descriptor.
`test_get_to_redirected_standard_output_keeps_the_other_output` in `tests/cluster/test_file_selection.py` shows it.
