# `logs` of a job at a removed site was a usage error

**Found by.** A model that read the client.

**How it showed.** `read_logs` raised `UsageError`, for which `costage logs` exits with 2, before it had asked any other site.

**Cause.** The job's site was treated like one that the user had named.

**Fix.** Its logs are unavailable, like those of an unreachable site.

**Test.** `test_logs_at_a_removed_site_are_unavailable`.
