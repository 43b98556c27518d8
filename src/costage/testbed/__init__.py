"""A whole multi-site cluster on one machine, with shaped links, simulated tape and faults. See docs/testbed.md."""

import importlib
from typing import TYPE_CHECKING, Any

from costage.testbed.topology import Link, LinkConditions, Server, Site, Tape, Topology, User, load_topology
from costage.testbed.waiting import wait_until

if TYPE_CHECKING:
    from costage.testbed.cluster import Testbed
    from costage.testbed.tape import ArchiveFile

__all__ = [
    "ArchiveFile",
    "Link",
    "LinkConditions",
    "Server",
    "Site",
    "Tape",
    "Testbed",
    "Topology",
    "User",
    "load_topology",
    "wait_until",
]

# Workers import this package only to check file content, and must start quickly.
_LAZY_MODULES = {"ArchiveFile": "tape", "Testbed": "cluster"}


def __getattr__(name: str) -> Any:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)
