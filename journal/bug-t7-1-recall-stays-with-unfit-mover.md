# Recalls stayed with a mover that could not read them

**Found by.** A model that tested tape services.

**How it showed.** One of two movers lacked the archive's mount, and its reads waited for ever (T7-1). One with a small
spool failed files that the other's fitted (T7-5).

**Cause.** The broker took all working movers to be alike.

**Fix.** It assigns no file to a spool that is too small while another is large enough. A mover whose reads have all been
deferred for `server_lost_timeout` returns those files, unless every other mover has just failed at them too.

**Cost.** In a long outage of the archive, a deferred file changes its mover once in each such timeout.

**Test.** `test_recall_goes_to_a_mover_that_fits_the_file_and_reaches_the_archive`,
`test_mover_that_delivers_nothing_says_so_and_returns_a_reassigned_order`.
