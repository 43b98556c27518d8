# Limits of the security promises

A model compared these with the [threat model](../docs/guarantees.md#threat-model), by reading. None breaks a promise, and no fix was tried.

| Id | Limit | What is promised | What a fix needs |
| --- | --- | --- | --- |
| K32 | Located files stay readable for up to an hour after a ban or a job's end. | Tokens are refused, so no further file is located. | Revocation lists at block servers. Shorter capabilities would stop open files sooner in an outage of the agents. |
| K33 | Services share keys and a certificate. | Service hosts are fully trusted. | A key and a set of permitted requests for each role. |
| K34 | A task can claim another task's index. | Users are isolated from each other, and tasks of one job are not. | An account for each task: now each can read the others' token files, so a signature would prove nothing. |
