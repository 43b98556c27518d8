# A killed get leaves its temporary files (T17-9)

**Found by.** A model that tested `costage get`.

**How it showed.** After SIGTERM or SIGHUP, `get -r --no-clobber` exited with 0, and the copy still had truncated `.costage-*.part` files.

**Cause.** `get` handles neither signal, and the names are random.

**Open; no code was tried.** A repetition must not remove the files of a `get` that is still running.

**Test.** The expected failure `test_resumed_get_leaves_no_temporary_file`.
