# A broker without a lease kept every standby from taking over

**Found by** an intermittent failure of `test_read_passes_through_a_third_site_when_one_link_is_cut`: no broker answered for 25 s.

**Cause.** The active broker reached only one current etcd member. Its heartbeats committed through that member, so the standbys waited. No second
member could confirm them, so it had no lease. Only a delta with an expiring request ended its term.

**Fix.** After a failed heartbeat, the broker writes a key that nobody watches until two members confirm that.

**Test.** `test_leader_that_reaches_only_one_etcd_member_is_replaced`. Its first version passed without the fix, after 17 s, because an agent's report expired.
