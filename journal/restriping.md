# Draining a server whose rows have no spare

Problem: with nine servers or fewer, every stripe spans the whole site, so a draining server's cells have nowhere to go.
A drain of one server was called safe because parity covers it. Simulator seed 9000 corrupted another block of the
stripe first, and the drain left an output at one site. A drain of two servers needed a third storage site, and the
cluster test passed only with `data_count=3`.

| Option | Result |
| --- | --- |
| Verify the remaining blocks, then say safe. | Rejected from the trace: in seed 9000 the corruption comes 3 s before the servers stop, so it could as well follow the verification. The outputs would also stay without parity for ever. |
| Let a row name one server twice. | It survives a corrupt block, but not the loss of that server, and readers and the space arithmetic assume distinct servers. Not built. |
| Send every affected output to a third site. | It needs three storage sites, and moves all of a site's outputs over a link for one disk. |
| Chosen: restripe inside the site. | A `Restripe` record reserves space in the active layout under a new generation. The agent copies with the ordinary verified `CopyFile`, and reports the target only while all of its blocks are stored. One delta swaps the generations, and the record becomes the old replica's tombstone. |

Only indispensable replicas are restriped: outputs, inputs of admitted jobs, and last copies within their recall window.
The rest of a small site's cache would take days to rewrite, and tape can replace it. Cells still move wherever a row has
a spare server, since that writes one block of a stripe and not all of them.

`test_admin.py` now drains three of the six servers of a site under the default layout, with two storage sites and open
files, and then kills a fourth: 29 s.

## Blocks on former servers

In seed 9928 a cell moved to a server that was dead but not yet known to be, and a second server of the stripe was dead
too. The broker judged the replica from its layout alone and discarded it, although the draining server had the block.

Giving the cell back was the first idea. It makes every replica of the row look readable until the agent has inspected it,
and in that time the broker could evict another site's copy as surplus. Instead the agent reports such replicas as
`displaced`. They stay sealed but unreachable, which releases no other copy, and are restriped from where the blocks are.

The first version waited without limit. A scenario test, run after a change of the block size, filled the former server
with the old blocks of the very replicas that waited, so no restripe could finish and their readers blocked. Duplicate
blocks are now deleted also from unreadable replicas, and a site that completes no restripe for `server_lost_timeout`
has its displaced replicas marked damaged.

## Surplus blocks

A piece could be deleted only whole, so a server that lost some cells of a file and kept or regained others stored the
old blocks unaccounted (seed 8120). `DeleteBlocks` rewrites the piece without them. Punching holes would avoid the copy,
but the inventory counts file sizes, and the scrubber takes a gap for quarantined blocks. The rule is by block, not by
replica: waiting for a whole replica deadlocks when the full server is the one that lacks a block.

Deletions were gated only on the agent's first catch-up. Each reply to a report now carries the broker's sequence, and
the agent deletes only within 2 s of a time at which its state was current.
