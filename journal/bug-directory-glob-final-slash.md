# A glob with a final slash also matched files

A model that tested the clients merged `t*/`, and the job also counted the old `total` beside those directories. A dataset and
`cat` normalized the path first, which drops the slash.

A dataset now stores such a glob as `t*/*`, which needs no new format, and `cat` passes the argument on as typed.
`test_glob_with_a_final_slash_matches_only_directories` in `tests/cluster/test_file_selection.py` shows it.
