# Clients 22, and a linked directory: fsspec's `put` uploaded other files than it was given

Models that tested fsspec saw `put("run[1]/*")` upload the files of `run1`, and a recursive `put` omit the files below a link to a
directory. Only a whole existing name was escaped, and fsspec's walk does not follow links.

`put` now escapes the existing prefix with the function that `glob` uses, and refuses such a link before any upload, as the `put`
command does. `test_fsspec_put_takes_an_existing_directory_literally_and_skips_no_linked_one` in
`tests/cluster/test_file_selection.py` shows both.
