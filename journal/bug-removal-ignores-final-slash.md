# `costage rm -r FILE/` removed the file

A model that tested the commands saw it once. `rm` normalized the path before its lookup, which dropped the slash that restricts it to a
directory. It now refuses. `test_removal_of_a_directory_spares_a_file_with_its_name` failed before.
