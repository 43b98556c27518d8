# Operator 19: a rolling upgrade crashed every old agent

A model that tested the operator's tools restarted the brokers of a 0.1.0 cluster with the new code, as the deployment page
said. Once a new broker led, each old agent exited on a record that it could not decode. The changelog said to upgrade
everything together, and nothing enforced either rule.

Released processes cannot be taught to decode newer records, and saves now use other requests, so the upgrade is a stopped one.
The control API has version 2, each side refuses the other with a message, and a broker does not lead while any agent or broker refuses
it. The channel's path stays the same, because an old server answered an unknown one without naming the version.

Cost: an upgrade needs a downtime. The report's script expects `admin status` to exit with 0 in a mixed cluster, which no longer
is a documented step. Its report also accepts "a refusal of the version". `test_broker_does_not_lead_agents_of_another_release`
in `tests/cluster/test_upgrade.py` replaces it: old agents survive, the refusal is logged, and the cluster works once they
are upgraded.

At first a majority of new agents sufficed, which crashed the remaining old ones.
`test_rolling_upgrade_after_a_job_of_the_first_release_crashes_no_process` follows the report's steps, and then upgrades the
agents one at a time.

An old process that started after a new broker's election followed the log until a record looked "corrupt". The leader's record
now has version 2, so the old code's own check ends it at once, and names the version. The first test covers that too.
