# A rename let a token read and delete what its scopes refused

Found by a model that tested bad input and guards.

**How it showed.** A token with `storage.create:/` and `compute.create` renamed a private output into
`/outputs/.snapshots/USER/`, and then read and removed it.

**Cause.** A rename needed only `storage.create` at both names, and the snapshot directory grants every right. The
snapshot directory was one case of four: any narrower `storage.read` or `storage.modify` scope, and any shared
directory, served as well.

**Fix.** `Identity.require_rename` refuses a new name at which the token may read or modify while it may not at the old
one. A move that adds a grantee needs the right to read the source.

**Test.** `test_rename_grants_no_access_that_the_token_lacks` in `tests/cluster/test_sharing.py`; all four cases failed
before the fix.

**Rejected.** Refusing the snapshot directory as a target would have left the other three cases. Requiring
`storage.modify` for each rename breaks the WLCG profile's uploads under a temporary name.
