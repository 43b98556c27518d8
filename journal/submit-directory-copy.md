# The copy of the submit directory

With `--output`, 8d81a88 found a file only if its path was a whole argument (D1), and ran scripts in place, so an edit
changed queued jobs (D2). No analysis of a command line finds what a macro or a module opens, so the directory is copied.
The options below were compared on paper, not measured.

| Question | Option | Result |
| --- | --- | --- |
| Where | With the environment in etcd | No extra round trip, and works while outputs cannot be saved. Too small for binaries. Used up to 24 kB. |
| | An output in the user's directory | It would appear in listings and in `get -r`. |
| | An output under `/outputs/.snapshots/USER`, named by its hash | Chosen above 24 kB: it is repaired like any output, and 30 jobs share one. |
| For each task | Links, or hard links, to one extracted tree | Workers that rewrite a file would overwrite each other. |
| | An overlay mount | Needs user namespaces on compute nodes. |
| | A real copy | Chosen. Its cost is the reason for the limits of 1,000 files and 50 MB, and for its [reuse](large-inputs.md). |

The dangerous case is the result of a local test run that lies in the submit directory. Linked in place, it would be
overwritten by all workers; copied, a `>>` would repeat its content in every task. So such a file is omitted when
`--output` names it or when it would be a link, and an append to a copied match fails the task.

A snapshot's name includes the hour. Without that, the collector could remove an old snapshot between a client's check
that it exists and the client's submission.

## What other cases showed

| Case | Result | Change |
| --- | --- | --- |
| A 6 MB intermediate file of a local trial, which `--output` does not match | Four workers wrote through the link: `completed`, with one share's data four times. | A task fails if a linked file changes other than by an append. The writer is unknown, so the user's own overwrite fails it too. |
| `calib.txt` is a link, with `--output '*.txt'` | Omitted without a message. | Copied, or listed if too large. |
| `env $PWD/analysis`, or a `$PWD` that contains a link | The edited script ran. | Paths are resolved, also inside other text. |
| `plots` is a link, with `--output '**/*.txt'` | `completed` without `plots/p.txt`. | The task fails. |

Still open: tasks can overwrite each other's intermediate files below a linked directory, and `--output '*'` skips that directory.
`--cuts=$PWD/cuts.txt` reads the edited file; pointing it at the copy would discard what a command writes to such a path.
