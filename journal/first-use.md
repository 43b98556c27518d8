# First use

The README's commands, the testbed page, the user guide and the example were followed literally in a fresh clone, and
about 150 commands and Python calls were tried on the default testbed, many with bad input. Of the deployment page, the
wheel's installation, `admin init`, `check`, `join` and `token` were run, but not the systemd units. The gateway page's
clients were not run. Each time below is one run on a shared 8-core virtual machine with a load average of 5 to 15, so only
large differences mean anything.

## Faults

Every code fault but the last appeared only with thousands of small files: 3,000 of 2 kB.

| Fault | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `get -r` of cold files cost two brokers in turn their leadership. The request was lost, and the files were recalled eight at a time. | The space check for each file was linear in the pending replicas, and blocked the event loop past the lease. | One check for the batch, which is bisected if it does not fit. | 2.5 s in the scheduler's model; about 13 files a second | 0.1 s; 41 s for the copy |
| The mover used most of a core for 75 files a second. | It scanned all of its orders for each file. | It keeps the sorted pass until the next reply or fault. | 41 s | 25 s |
| A job with 750 outputs for each of 4 workers was slow to end. | A worker saved one output at a time. | Eight at a time. | Cancelled after about 80 s | 25 s |
| `put -r` was bound by round trips. | Eight copies at a time. | 32 if no file exceeds 4 MiB. | 52 s | 18 s |
| `get -r` printed a notice for each cold file. | | One in 10 s. | | |
| For a file list with a second column, the error spoke of titles. | | It names the columns. | | |
| The guides assumed `costage` in `PATH`, and `dask-awkward`. | | They give the commands. | | |

The 41 s include the 32 parallel copies. The first guess for the slow `get -r` was a seek for each file. The tape log
showed bursts of eight reads instead, and the brokers' logs two failovers at the moment of the request.

## What needed no change

Names with spaces, quotes, glob characters, `%`, `#`, `{index}` and non-ASCII letters, and an empty file, came back intact
through `get`, `put`, jobs, the mount, `costage.open` and fsspec. Each bad argument and each job that can never fit got
one line within a second. A cold 1 GB file took 15 s to `get` and compare, and 7 s to `put`. `make install` took 13 s, and
`make demo` 68 s beside a second testbed.

## Left

- Estimates count bytes and mounts, not files: a job on 3,000 small cold files is told "now", and takes 26 s.
- `rm -r` of 3,000 outputs takes 18 s.
