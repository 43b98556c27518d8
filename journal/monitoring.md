# Where metrics and the status page are served

- On every process: the usual Prometheus layout, but it adds an HTTP server and token verification to 1,000 block servers
  that the agents already poll.
- On the active broker: its address changes at each failover, and the page would be down when it is needed most.
- Chosen: any agent asks the broker and the other agents, and reports those that do not answer.

A job's rate could come from the block servers' byte counts, at 0.5 s resolution, but those include read-ahead, parity and
hedged reads, and would grow every status reply. Workers already poll their reservation every 10 s, so that poll now
carries the process's total. A total, unlike an increment, survives a repeated request.

The page is rendered on the server with autoescaping and has no script, so its content security policy forbids scripts.
