# A dataset's `[^1]` selected the file that it should exclude

A model that tested the clients ran a job on `file-00[^1]`, which completed on `file-001` alone. The file commands refused that
glob, but the broker's search uses `fnmatch` and had no such check.

Both now call `check_glob_match`. `test_dataset_glob_with_a_caret_is_refused` in `tests/cluster/test_file_selection.py` shows it.
