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
