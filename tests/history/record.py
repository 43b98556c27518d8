"""The record of a run: one JSON Lines file for each process, in one directory."""

import itertools
import json
import math
import os
import time
import traceback
from contextlib import contextmanager
from pathlib import Path


class Event(dict):
    """An operation or an instant. A missing field is None; an operation that never returned ends at inf."""

    __getattr__ = dict.get

    @property
    def end(self):
        return self.get("end", math.inf)

    @property
    def has_succeeded(self):
        return "end" in self and "error" not in self


class Recorder:
    """Each line is one unbuffered append, so the record of a killed process is complete."""

    def __init__(self, directory, role, site=None):
        self.process = f"{role}-{site or 'all'}-{os.urandom(4).hex()}"
        self.directory = directory
        self._site = site
        self._ids = itertools.count()
        self._descriptor = os.open(Path(directory, f"{self.process}.jsonl"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def _append_line(self, fields):
        os.write(self._descriptor, json.dumps(fields, separators=(",", ":")).encode() + b"\n")

    def record_event(self, kind, **fields):
        now = time.time()
        self._append_line({"id": next(self._ids), "kind": kind, "site": self._site, "start": now, "end": now, **fields})

    @contextmanager
    def record_operation(self, kind, **fields):
        """Record the call, then the yielded result. An exception is recorded in the result, and suppressed."""
        operation_id = next(self._ids)
        self._append_line({"id": operation_id, "kind": kind, "site": self._site, "start": time.time(), **fields})
        result = Event()
        try:
            yield result
        except Exception as error:
            result.update(error=type(error).__name__, message=str(error)[:1000])
            if isinstance(error, FileNotFoundError):
                result["error"] = "FileNotFoundError"
            elif isinstance(error, FileExistsError):
                result["error"] = "PathExistsError"
            elif not type(error).__module__.startswith(("costage", "tests")):
                result["traceback"] = traceback.format_exc(-4)
        self._append_line({"id": operation_id, "end": time.time(), **result})


def read_json_lines(path):
    """Skip lines that are not objects, and those that a full disk or a crash truncated."""
    for line in path.read_text(errors="replace").splitlines():
        if line.startswith("{"):
            try:
                yield json.loads(line)
            except ValueError:
                continue


def load_events(directory, process_prefix=""):
    events = {}
    for path in Path(directory).glob(f"{process_prefix}*.jsonl"):
        process = path.stem
        for fields in read_json_lines(path):
            events.setdefault((process, fields["id"]), Event(process=process)).update(fields)
    return sorted(events.values(), key=lambda event: event["start"])


def finish_operations(directory, process_prefix):
    """Record that the pending operations of dead processes end now."""
    for event in load_events(directory, process_prefix):
        if "end" not in event:
            with Path(directory, f"{event.process}.jsonl").open("a") as file:
                print(json.dumps({"id": event.id, "end": time.time()}), file=file)
