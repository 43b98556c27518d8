# A process without an agent reopens a corrected file's old version

**Found by.** The project's own notes.

**How it showed.** By reading: after 3 s without an answer, an open uses the process's earlier lookup.

**Cause.** A process that reaches no agent cannot tell an unchanged catalog from a changed one.

**Fix.** None. Without the fallback, an isolated site could not reopen its cached files, which fsspec does for each
range; the availability promise and its fault test require that. A lease would end those reads at its expiry, or make
each catalog change wait for the longest tolerated outage.

**Test.** `tests/cluster/test_read_availability.py`,
`test_isolated_site_reads_without_its_agent_broker_etcd_and_one_server` shows the conflicting requirement.
