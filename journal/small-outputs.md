# Round trips of a small output

Target: four round trips between sites. A commit takes two: agent to broker, and broker to etcd's majority.

| Who writes the remote replica | Round trips with the commit |
| --- | --- |
| The worker. It saves one output, so it always pays for TCP and TLS first. | 5, counted and not measured |
| The agent, connecting on demand | 5.5 measured at 200 ms over the first saves: each content id starts at another row, so most servers were new to the agent |
| Chosen: the agent, with open connections to the two nearest sites | 3.3 measured at 200 ms |

The price is that outputs up to 1 MiB pass through the agent, and that the agent computes their tags after checking the
client's adler32. In return it starts a third site after 1 s of silence, where a client waited 6 s for its connection
to fail.

Wrong guesses:

- At 40 ms a save took 3.7 round trips, which looked like a delayed TCP acknowledgement. Timing each request showed 9 ms
  in the write and about 30 ms in a remote commit, with minima of 4 and 12 ms, so no fixed 40 ms timer.
- Some clusters took two more round trips for their first 15 s. The likely cause was that a client of etcd kept to the
  member that had answered in place of its own for 10 s. That is now 3 s, and the benchmark waits 5 s after the start.

1 MB took 4.3 to 4.9 round trips as one block, which exceeds a connection's initial window. As four blocks of 256 KiB on
four connections (`small-files.md`), with the cheaper writes of `staging-rate.md`, it takes 3.93 to 3.98: three alternating
runs on an idle 32-core virtual machine. A site's first save takes up to 8, which is probably its agent connecting to the
broker.

## A stale name check

To save a round trip, an agent approved a free output name from its own copy of the state; the commit repeats the check.
`MKCOL` and `mkdir` reused that request, but commit nothing, so just after a save they could report a new directory where
one existed. A gateway test failed once in CI, after passing in every earlier run. The shortcut is now an explicit
field that only uploads set, and the test of an isolated site fails without the fix.

## Whether the agent's path earns its place

We switched off `WriteSmallOutput` alone. Three alternating runs on a busy 8-core machine:

| Use | With it | Without |
| --- | --- | --- |
| A new process saves 100 kB, as `costage put` does (`benchmarks.control.small_output`), in round trips of 40 ms | 3.8, 3.7, 3.6 | 9.2, 9.8, 10.0 |
| A job saves one small result for each file (`benchmarks.tasks --file-count 200 --files-per-task 1 --round-trip 30ms`), ms a file | 53, 56, 57 | 89, 91, 59 |

It stays: the medians are 62% and 37% lower. The goodput benchmarks were not run without it.

## Cost of the 0.3.0 fixes

Release 0.2.0 (ed2c651) and commit c17953c ran alternately on A, three times each: `control.small_output`, and `goodput` with faults and seed 101.
With the fixes, a small save reserved its space; [Saves](figures-before-0.4.md#saves) has its later cost. The main benchmark shows no clear change.

| Quantity | Target | 0.2.0 | With the fixes |
| --- | --- | --- | --- |
| Round trips to save 100 kB | 4 | 2.5 to 3.6 | **9.9 to 13.5** |
| Round trips to save 1 MB | 4 | 2.8 to **4.2** | **16.9 to 19.3** |
| Goodput, of the bound | 80% | **32.3, 35.9, 38.8%** | **34.8, 34.0, 35.4%** |
| Jobs on-rate | 95% | **73, 73, 73%** | **69, 65, 73%** |
| Jobs revoked | 0 | 0, 0, 0 | 0, 0, 0 |
| Jobs an hour | | 245, 263, 289 | 279, 290, 261 |

Round trips are the range of the three sites' medians. The host was slightly contended in the second run of 0.2.0 and the first
with the fixes: the virtual CPUs waited 32 and 33 s for it, about 1% of their CPU time, against 6 to 15 s in the other runs.
