# Where metrics and the status page are served

- On every process: the usual Prometheus layout, but it adds an HTTP server and token verification to 1,000 block servers
  that the agents already poll.
- On the active broker: its address changes at each failover, and the page would be down when it is needed most.
- Chosen: any agent asks the broker and the other agents, and reports those that do not answer.

A job's rate could come from the block servers' byte counts, at 0.5 s resolution, but those include read-ahead, parity and
hedged reads, and would grow every status reply. Workers already poll their reservation every 10 s, so that poll now
carries the process's total. A total, unlike an increment, survives a repeated request.

The page is rendered on the server with autoescaping. Its one script, allowed by its hash, reloads it: a refresh header only
scrolls when the address has a fragment (E7).

## One list of problems (E1, E6)

`admin status` asked the broker, so it was silent about etcd and standbys, and failed without a cause when etcd did. It now asks an
agent, and one function turns that snapshot into the problems of the command, the page and the metric `costage_problem`. Thresholds in
PromQL would have been a second definition. A member that cannot start answers with its reason on its own port, since nothing else
can see its disk.

| Wrong figure | Cause | Now |
| --- | --- | --- |
| Full rate after a job stopped reading | The last sample stood for the present. | The present is computed from recent reports, or is unknown. |
| Links at 0 B/s under a cold job | The column was the reserved rate. Servers' sent bytes would also miss recalls, which a mover pushes. | Bytes sent at the source plus bytes received at the destination. |
| 8 of 56 files wait for tape | Only ordered recalls counted. | Every needed file without a copy counts. |
| The next jobs vanish from a long queue | The listing kept the newest. | The broker selects by estimated start. |

A hit rate of one minus tape bytes over read bytes goes negative under prefetching and sparse reads. So the first completed job that
uses a recalled file takes its miss. The first browser test saw no slow disk, rightly: the server's page cache served every read.

## Rotating keys (E3)

| Question | Options | Choice |
| --- | --- | --- |
| How do services get new keys? | Reloading needs code in every holder, and etcd reloads its certificate but not its authorities. | Three steps with rolling restarts. Only clients reload, and only `ca.pem`, because a worker cannot restart. |
| How is a skipped restart noticed? | A key id in each heartbeat would change four protocols. | Each step reissues the service certificate, and the next compares what every listener presents. etcd must also accept the new authority. |
| What about content ids, which `capability.key` derives? | A separate file could be missing on one host. | The first key of the file stays for that purpose only. |
| What about running jobs' tokens? | An HTTP client reads its token once, so none can be replaced. | `retire` keeps the token key until those jobs end. |

The write path's own TLS context, added at the same time, kept a copy of the authorities, so a worker's saves hung after `activate`.
Each change passed alone; only the rotation test on the merged code showed it.

## Finding a job

The page showed the next ten jobs and no ended ones, so a physicist with 30 jobs could not find one. It now pages each list, searches, and has a page for each job.
The search is exact, because a substring would scan every archived job on the broker's loop; each exact field has an index. The job's page uses the request of
`costage status` with the viewer's token, so it shows nobody more than that command does.

A new broker has no service's report for its first 3 s, which showed as ten problems. They are now one. Hiding them was rejected: `admin status` would then be clean before the broker knows.
