# An outage of over 10 minutes cancelled needed requests

**Found by** a model that tested tape services and catalogs.

**Symptom.** Ten files took 20 tape reads.

**Cause.** A failed mover returns its orders, which started the withdrawal delay.

**Fix.** Each failure restarts the delay, a cancellation needs a successful poll, and online files stay pinned.

**Test.** `test_outage_that_outlasts_the_withdrawal_delay_cancels_nothing`.

**Cost.** Pins last longer.
