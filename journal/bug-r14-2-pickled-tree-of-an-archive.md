# A pickled uproot tree from an archive read a later version (R14-2)

**Found by.** A model that tested the version check of cached trees.

**How it showed.** A tree from `zip://a.root::costage://PATH` was unpickled after `PATH` had been replaced, and returned the new values.
So did trees from `tar://` and `dir://`.

**Cause.** The check followed only caches to the costage file system.

**Fix.** It follows the whole chain. A member's version is the content id of the open archive, or the member's hash if the archive is a cached copy.

**Cost.** With a cache, each open hashes the member. Through `dir://`, each read opens the file twice.

**Test.** `test_tree_of_a_chained_url_reads_its_version_or_raises`.
