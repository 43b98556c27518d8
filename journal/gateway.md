# The gateway

Figures are from an otherwise idle 8-core virtual machine (AMD EPYC, OpenSSL 3.0, no kernel TLS).

## One HTTPS stream cannot reach half of the Python API

The gateway takes 1.4 to 1.5 s a GB, and the Python API 0.36 to 0.46 s. The first guess was that aiohttp's TLS was the limit.
Servers that only send one buffer from memory show that the clients need as long:

| Server | Seconds a GB, curl and `http.client` | Server CPU | Client CPU |
| --- | --- | --- | --- |
| aiohttp on uvloop (kept) | 1.39 to 1.76 | 1.21 to 1.54 | 1.01 to 1.71 |
| A blocking TLS socket | 1.42 to 1.84 | 1.21 to 1.81 | 1.13 to 1.37 |
| A memory BIO, 256 KiB a system call | 1.45 to 1.74 | 1.02 to 1.37 | 1.33 to 1.71 |

So the gateway runs at the rate of one TLS stream. Without TLS the same gateway took 0.98 s, or 47% of the API's rate.
Redirecting reads inside a site to a cleartext port would therefore come close to the target. It was rejected: an HTTP
client verifies no block, so TLS is the only integrity check on that hop, and a client that repeats its
`Authorization` header after a redirect would send a reusable token in the clear.

## Small requests

Each GET asked the agent for the file's entry and changed threads four times. Keeping archive entries for 60 s and saving
two of those changes took 200 files of 10 kB from 26 to 32% of the Python API's rate to 46 to 54%, on an idle 32-core
virtual machine.

## Stage requests are jobs

Best-effort recalls last only while a reader repeats them, so the gateway would have had to keep users' tokens. A staging
job needs no token after its submission, and takes part in admission. The API, however, cancels and fails single files.
The gateway then submits a new job for the remaining files before it cancels the old one, so no recall is lost.

## Cold reads

The client blocks, so a wait of hours for tape would hold a thread long after its HTTP client has gone. A cold GET
waits in a long poll of 5 s instead, and opens the file only once it is on disk.
