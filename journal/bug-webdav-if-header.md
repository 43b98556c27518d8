# The gateway ignored WebDAV's If header

**Found by.** A model that read the gateway.

**How it showed.** A `PUT` with `If: (["stale ETag"])` got 201, and replaced a newer version.

**Cause.** Only the conditional headers of RFC 9110 were read.

**Fix.** A download or change with that header gets 400. Its conditions may name several resources, which no commit checks atomically.

**Cost.** A client that sends a true condition is refused too, and must use `If-Match`.

**Test.** `tests/cluster/test_late_requests.py`, `test_webdav_if_header_is_refused_instead_of_ignored`.
