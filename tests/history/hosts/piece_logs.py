"""Accounts for small pieces that a power loss leaves only in a block server's write-ahead log.

The disk observer reads the pieces' files, which the server rewrites from its log during its start.
"""

from collections import defaultdict
from pathlib import Path

from tests.history.content import find_intact_blocks


def record_logged_blocks(servers, recorder):
    """Call this after a power loss and before any service starts, so that no repair can add a block."""
    for name, server in servers.items():
        paths = Path(server["data_directory"]).glob("piece-log-*")
        blocks = [block for path in paths for block in find_intact_blocks(path.read_bytes())]
        recorder.record_event("logged_blocks", server=name, site=server["site"], blocks=blocks)


def record_replayed_blocks(history, recorder):
    """Record each logged block as a piece, from the last scan before the power loss until its server has replayed it.

    A block that is not in a piece's file of that server afterwards does not count.
    """
    servers_by_process = {event.process: event.servers for event in history.list_events("observer_start")}
    scans, pieces = defaultdict(list), defaultdict(list)
    for scan in history.list_events("scan"):
        for server in servers_by_process[scan.process]:
            scans[server].append(scan)
    for piece in history.list_events("piece"):
        for key, indexes in piece.blocks:
            pieces[piece.server, key, frozenset(indexes)].append(piece)
    for log in history.list_events("logged_blocks"):
        start = max((scan.start for scan in scans[log.server] if scan.end < log.start), default=log.start)
        for key, indexes in {(key, frozenset(indexes)) for key, indexes in log.blocks}:
            if piece := next((each for each in pieces[log.server, key, indexes] if each.end > log.end), None):
                fields = {"server": log.server, "site": log.site, "file": f"log {log.start} {key} {sorted(indexes)}"}
                recorder.record_event("piece", start=start, end=piece.end, blocks=[(key, list(indexes))], **fields)
                recorder.record_event("piece", start=piece.end, end=piece.end, blocks=[], **fields)
