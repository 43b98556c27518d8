# Clients 15: DELETE of a directory answered 204 and removed nothing

A model that tested the gateway deleted a directory while another client renamed one of its files. The removal is one
all-or-nothing batch, which failed on the renamed file, and the handler took that error for a directory that had already gone.

Only a failed listing now means that. After a failed batch the handler lists again.
`test_delete_removes_the_other_files_if_a_listed_one_is_gone` in `tests/cluster/test_file_selection.py` shows it.
