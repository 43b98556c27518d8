# Limits of the security promises

A model compared these with the [threat model](../docs/guarantees.md#threat-model), by reading. None breaks a promise, and no fix was tried.

| Id | Limit | What is promised | What a fix needs |
| --- | --- | --- | --- |
| K32 | Located files stay readable for up to an hour after a ban or a job's end. | Tokens are refused, so no further file is located. | Revocation lists at block servers. Shorter capabilities would stop open files sooner in an outage of the agents. |
| K33 | Services share keys and a certificate. | Service hosts are fully trusted. | A key and a set of permitted requests for each role. |
| K34 | A task can claim another task's index. | Users are isolated from each other, and tasks of one job are not. | An account for each task: now each can read the others' token files, so a signature would prove nothing. |

## Issuers' keys by discovery

Keys were copied by hand, so an issuer's rotation locked users out. PyJWT's `PyJWKClient` fetches inside the verification, which runs on each service's event loop,
so any token with an unknown key id could stop a broker for a timeout. A thread fetches instead, and such a token gets an error that clients retry. The first fetch blocks
the start, because a gateway forks and a browser does not retry. Keys are not stored: a service that starts during the issuer's outage refuses its tokens until it returns.
It is tested against an HTTPS server of the test's own, and not against a real issuer.
