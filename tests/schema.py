"""Describes every message and stored record, one line for each field or variant.

`python -m tests.schema` replaces the snapshot. Run it only for a release. Between releases, list what you add in
`costage.model.versions.ADDITIONS`, under a new version.
"""

import enum
import importlib
import itertools
import pkgutil
import re
import struct
from pathlib import Path

import msgspec
from msgspec import inspect

import costage.protocol
from costage.agent.compute import records
from costage.agent.compute.directories import LaunchRecord
from costage.agent.compute.tracker import Attempt
from costage.model.config import ClusterConfig
from costage.model.file_table import FilePage
from costage.model.segments import Segment
from costage.model.versions import LATEST_VERSION, RELEASE
from costage.protocol.rpc import base as rpc_base
from costage.store.log import deltas as log
from costage.store.log_archive.format import LogRecord

SNAPSHOT_PATH = Path(__file__).with_suffix(".txt")
STORED_TYPES = log.LogEntry, log.Leader, LogRecord, FilePage, Segment, Attempt, LaunchRecord, ClusterConfig
CLASS_TYPES = inspect.StructType, inspect.NamedTupleType, inspect.DataclassType, inspect.TypedDictType


def describe_default(field):
    if field.required:
        return ""
    return (
        f" = {field.default!r}"
        if field.default_factory is msgspec.NODEFAULT
        else f" = {field.default_factory.__name__}()"
    )


class Schema:
    def __init__(self, *types):
        self.lines, self._classes = set(), set()
        for each in types:
            self.add_type(each)

    def add_type(self, value_type):
        return self._list_variants(inspect.type_info(value_type))

    def _list_variants(self, info):
        if isinstance(info, (*CLASS_TYPES, inspect.EnumType)):
            return [self._add_class(info)]
        if isinstance(info, inspect.Metadata):
            return self._list_variants(info.type)
        if isinstance(info, inspect.UnionType):
            return [variant for each in info.types for variant in self._list_variants(each)]
        if isinstance(info, inspect.LiteralType):
            return list(map(repr, info.values))
        items = [getattr(info, name) for name in ("key_type", "value_type", "item_type") if hasattr(info, name)]
        variants = itertools.product(*map(self._list_variants, getattr(info, "item_types", items)))
        name = type(info).__name__.removesuffix("Type").lower()
        return [f"{name}[{', '.join(each)}]" if each else name for each in variants]

    def _add_class(self, info):
        name = info.cls.__name__
        if info.cls not in self._classes:
            self._classes.add(info.cls)
            if isinstance(info, inspect.EnumType):
                self.lines |= {f"{name}: enum", *(f"{name}.{each.name}: = {each.value!r}" for each in info.cls)}
                return name
            is_array = getattr(info, "array_like", isinstance(info, inspect.NamedTupleType))
            self.lines.add(f"{name}: {'array' if is_array else 'map'}{' with a tag' * bool(getattr(info, 'tag', ''))}")
            for index, field in enumerate(info.fields):
                suffix = f" at {index}" * is_array + describe_default(field)
                self.lines |= {
                    f"{name}.{field.encode_name}: {each}{suffix}" for each in self._list_variants(field.type)
                }
        return name


def describe_source():
    schema, package = Schema(*STORED_TYPES), costage.protocol
    names = [each.name for each in pkgutil.walk_packages(package.__path__, f"{package.__name__}.")]
    for module in (*map(importlib.import_module, names), records):
        for name, value in vars(module).items():
            if isinstance(value, struct.Struct) or (name.endswith("VERSION") and "LATEST" not in name):
                schema.lines.add(f"{name}: = {getattr(value, 'format', value)!r}")
            is_message = isinstance(value, type) and issubclass(value, msgspec.Struct | enum.Enum)
            if is_message and value.__module__ == module.__name__ and not getattr(value, "__parameters__", ()):
                schema.add_type(value)
    for request in (each for each in rpc_base.list_subtypes(rpc_base.Request) if each.__module__ in names):
        replies = schema.add_type(rpc_base.get_reply_type(request))
        schema.lines |= {f"{request.__name__}.(reply): {each}" for each in replies}
    return schema.lines


def list_violations(old_lines, new_lines, additions):
    """Return what the release of `old_lines` would misread. `additions` are declared for later versions."""
    old_subjects = {line.partition(":")[0] for line in old_lines}
    violations = [f"changed or removed: {line}" for line in old_lines - new_lines]
    for line in new_lines - old_lines:
        subject, _, description = line.partition(":")
        class_name = subject.partition(".")[0]
        if subject in old_subjects:
            is_declared = not additions.isdisjoint(re.findall(r"\w+", description))
        elif class_name in old_subjects:
            is_declared = subject in additions
            violations += [f"lacks a default: {line}"] * (" = " not in description)
        else:
            is_declared = class_name in additions
        violations += [f"not in ADDITIONS: {line}"] * (not is_declared)
    return sorted(violations)


def load_snapshot():
    """Return its release, its cluster version and its lines."""
    header, *lines = SNAPSHOT_PATH.read_text().splitlines()
    release, version = re.findall(r"\d\S*", header)
    return release, int(version), set(lines)


if __name__ == "__main__":
    SNAPSHOT_PATH.write_text(
        "\n".join([f"# release {RELEASE} with cluster version {LATEST_VERSION}", *sorted(describe_source()), ""])
    )
