"""Pickles of uproot's sources. uproot pickles only the URL, so a new file system would read any version."""

import copyreg
import pickle
import sys
from collections.abc import Mapping
from typing import Any


def register_source_reducer() -> None:
    """uproot has imported this module before it creates a file system, and costage does not depend on it."""
    if source_type := getattr(sys.modules.get("uproot.source.fsspec"), "FSSpecSource", None):
        copyreg.pickle(source_type, _reduce_source)


def _reduce_source(source: Any) -> Any:
    if content_ids := vars(source._fs).get("_content_ids"):
        return _restore_source, (type(source), source.__getstate__(), content_ids.copy())
    return source.__reduce_ex__(pickle.DEFAULT_PROTOCOL)


def _restore_source(source_type: Any, state: dict[str, Any], content_ids: Mapping[str, int]) -> Any:
    source = source_type.__new__(source_type)
    source.__setstate__(state)
    source._fs._content_ids.update(content_ids)
    return source
