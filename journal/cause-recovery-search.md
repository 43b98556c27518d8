# Bugs from rebuilding names out of pieces

Up to release 0.3, a restore searched the block servers for pieces, labels and removal markers, and merged them with a backup and the present state. Each fix added
a kind of evidence. [The log archive](log-archive.md) replaced the search; these cases are what it must survive.

| Wrong guess | What happened | Patch at the time |
| --- | --- | --- |
| A manifest means a commit | Refused writes got names (operator 2). An open upload was acknowledged at one site (operator 15), or had two owners (operator 1). | A label at each commit |
| A label arrives soon | A rename was acknowledged that no server had (K4). Rebuilt pieces had none (operator 4). | Each reply waits for two servers. Waiting for all labels would let one lost output stop every save. |
| A tombstone means a removal | A move leaves the same one (T10-10), and a site that was down has none (operator 11). | Markers at every site, for 7 days |
| No data means removed | Markers had expired (K6), or the disks had returned old, and a dataset shrank. | A list of expired markers, for ever |
| A server that was listed will answer | Outputs were hidden, and appends replaced them (T4-3). | Queries wait. Waiting for every server would let one dead disk block all outputs. |
| The backup knows which servers are lost, and which layouts exist | Returned servers were skipped; later replicas were copied (K21). | Take both from the present state |
| An empty state is a new cluster | Agents denied saved outputs (T10-11), job ids started at 1 (operator 21), and a backup of it replaced the good one. | Wait for the first delta; compare histories |
| A request without a receipt never ran | A repeated removal deleted a later save (T4-2). | `OutcomeUnknownError` |
| File ids are stable | Leases ended (operator 20), and `--name` returned a replaced input's result (T15-3). | Content ids |

Everything else that the backup lacked had to be carried over from the present state, one bug at a time: bans, shares, quotas and drains (operator 9), recall windows and
failures (T12-7), damage (T12-5), later jobs (K48), attempt numbers (T10-5), exclusions (R9-6), environments (K5) and open replaced outputs (K54). Always preferring the present
state fails after a total loss, and after the restore of an older backup. The first copy of environments was only in the brokers' memory, and a restart lost it.

A job that had completed after the backup and was retried lost or doubled its results (T18-1, T18-4). Tracking completed jobs would load one at each removal. Trusting the
copy that a job had asked for doubled its rows, and was undone (R18-7, R20-3).

Replaying later catalog removals was also undone: an operator used a restore to reverse a mistaken removal, and the files silently stayed missing.

A drain ended during a search, and erasing its servers lost 12 of 12 outputs (operator 16). After that fix the drain stalled, and the search was the wrong guess:
a restripe returned once parity covered the slowest server, so the agent copied the whole file again. Raising the script's limit would have hidden that.
