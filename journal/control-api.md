# Control API: transport, failover and trust

## Problem

A paused or partitioned peer sends neither a reply nor a reset. A timeout that is short enough to fail over within the 5 s
target also fires on a leader that is merely busy, and each retry then adds to its load. The choices below come from
reasoning and from tests against mute mock servers; the alternatives were not built.

## Finding the leader

| Option | Verdict |
| --- | --- |
| Try brokers in turn, with a timeout for each | Each mute broker costs a whole timeout, and a busy leader gets the request again. |
| Read the leader's key in etcd | Movers would need etcd access, and the key outlives a paused leader. |
| Keep the leader's attempt open, and after 0.5 s also send the request to the others | Chosen. A standby refuses at once, so the hedge is cheap, and a busy leader gets no duplicate. |

Clients use one thread, so they try agents in turn, with attempt timeouts that grow each round. Only an agent that sent
no reply is moved to the end of the order. An agent that answers "the broker is unreachable" keeps its position: at a
cut-off site it is the only one that can still answer lookups.

## Two clients

`costage ls` has 0.3 s in all, so users get a blocking client on `http.client`, and only services import aiohttp.

## One connection between services

With HTTP/1.1, each concurrent request needed its own TLS connection. In a burst of submissions, handshakes took 10% of the
broker's profile even with a limit of 16 forwarded requests an agent, and that limit capped a site at 16 requests in each
commit time. Services now send tagged requests over one WebSocket, and handshakes left the profile. The limit and the
rationing of searches for the leader are gone; the broker instead refuses a request that has waited for 3 s.

- Reports, forwarded requests and transfers of segments each have their own connection, so a large message delays no report.
- A shared connection would stay in TCP's backoff long after a partition. Both ends close it after 3 s without an
  acknowledgement.
- HTTP/2 was not tried: aiohttp has none.

## Trust

- All services share one certificate, and clients check the CA but not the host name. Every service holds the capability
  key anyway, so separate certificates would isolate nothing, and each added server would need a new one.
- Every user's token has `storage.read:/`, so that scope does not open other users' outputs. A scope must name `/outputs`
  or a path below it.
- A token from an external issuer never carries the job, administrator or service role.
- A token file in `/tmp` must belong to the caller. Otherwise another account could plant its own token and receive the
  caller's outputs.

## Command start-up

`costage ls` took a median of 0.26 s and up to 0.37 s, and no single import stood out. The garbage collector did: on a
loaded machine, importing the command and exiting took 0.166 s, 0.133 s with `gc.freeze()` before the exit, and 0.100 s
with the collector also disabled during all imports. The command's own module is now imported that way.
On an idle 32-core virtual machine the median went from 0.13 to 0.19 s to 0.13 to 0.17 s, which is within the spread.
