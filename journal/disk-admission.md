# Booking a cost that is not known yet

A byte of a scan costs 2 to 10 times the disk time of a sequential one, and nothing in a submission tells which it is.

| Problem | How it showed | Decision |
| --- | --- | --- |
| The first measurement came after 5.5 s, and was up to twice too high: 8.9 for a true 4.4. | A log of the broker's bookings. A mean over 4 s of disk time was divided by the workers' latest bytes. | Agents report the last round, and the broker averages from the first read. Discarding the first second instead gave 2.1 for a true 4, since runs come in bursts. |
| Several unmeasured jobs started in one round, all booked as sequential. | Every starvation in the simulated full-rate workload. | A job that has just started is booked at four times, which staggers starts by about 3 s. |
| A pessimistic guess left jobs waiting beside idle disks. | A sequential job "needs 10.6 disks' time" at 30% use. | The unconfirmed part of a guess may use the reserve for a host. A prototype cut the simulated makespan by 3.8% (standard error 1.5). |
| A new leader booked every running job as sequential. | Read in the code. | Costs are records in the control state, committed when they change by 10%. |
| A booking followed its measurement past the site's capacity, and servers then served it before later jobs. | Read in the code. | The calendar counts the whole cost, but servers reserve only what no other job holds. |
| Servers reserved 1.1 times a job's rate, although the broker had booked its gaps, padding and parity on the link. | Five remote scans beside a slow disk waited 20% on a link at a third of its rate. | The plan carries the measured factor to the servers: 3.0%. With two failed disks, 21% became 3.2% through the API, and 8.6% became 7.7% on the mount. |

`reserve()` has no supervisor that counts bytes, so its factor stays at 1.15. Its margin may borrow 0.5 s of the link's unreserved rate, which
took sparse readers beside greedy ones from 6.1% to 3.9%. All of these are single runs.

## A job that exceeds its site

One that exceeds the disks even as a sequential reader is refused. Refusing on a measured cost was rejected: a user's next job can have
the same command and another pattern, and a refusal is final. So the first oversized scan runs alone and may be revoked, and the next one
with that command gets a notice of its rate. A command with other arguments counts as new, and is revoked again: ten random readers of 1 MB on ten
disks wait 65 to 68% in `disks random`.

## The rules at commit 6b7a550a

A site books the time of its disks without those of its largest host, less `headroom` (default 10%) or the measured
writes, up to 25%. After about 3 s of reading, a job's booking follows its measured disk time and link traffic for each byte
read. Servers reserve the increase only as far as no other job holds it. The measurements outlast a broker failover.

A new job starts from the figures of its user and its command. What its own earlier runs do not confirm may use the reserve
for the largest host. Until it is measured, for at most 8 s, it is booked at four times a sequential reader or more.

| A job without tasks that needs more than a site's disks | Result |
| --- | --- |
| Even if it reads sequentially, with a dataset of over 1 GB a disk | It also reads from other sites, or is refused. |
| Because of its access pattern | It runs alone. If it would get under half its rate, a notice lowers the rate to what the disks can deliver: once it is measured, or at its start if the same user's command has run before. |
