"""Cluster versions, which let two releases run side by side.

A release only adds to the messages and records of its predecessor, and lists what it adds in `ADDITIONS`. Nothing uses
an addition before `costage admin upgrade` has committed its version: test `state.cluster_version` first.
`tests/unit/test_schema.py` compares the source with the previous release.
"""

import enum

import msgspec

RELEASE = "0.4.0"
BASE_VERSION = 3
"""That of a state without a `ClusterVersion` record. Releases before this version cannot run beside another."""
ADDITIONS: dict[int, frozenset[str]] = {BASE_VERSION: frozenset()}
"""By version, its new classes (`Name`), and the new fields and enumeration members of earlier ones (`Name.member`)."""
LATEST_VERSION = max(ADDITIONS)


class Release(msgspec.Struct, frozen=True):
    """What a service runs."""

    name: str
    latest_version: int


OWN_RELEASE = Release(RELEASE, LATEST_VERSION)


def find_required_version(value: object, min_version: int = BASE_VERSION) -> int:
    """Return the lowest version from `min_version` on whose releases decode `value` without a loss."""
    later_versions = range(LATEST_VERSION, min_version, -1)
    return next((version for version in later_versions if _uses_addition(value, ADDITIONS[version])), min_version)


def _uses_addition(value: object, names: frozenset[str]) -> bool:
    type_name = type(value).__name__
    if isinstance(value, enum.Enum):
        return type_name in names or f"{type_name}.{value.name}" in names
    if isinstance(value, msgspec.Struct):
        added_names = [name for name in value.__struct_fields__ if f"{type_name}.{name}" in names]
        if type_name in names or not all(_has_default(value, name) for name in added_names):
            return True
        value = [getattr(value, name) for name in value.__struct_fields__ if name not in added_names]
    elif isinstance(value, dict):
        value = [*value, *value.values()]
    return isinstance(value, list | tuple | set | frozenset) and any(_uses_addition(each, names) for each in value)


def _has_default(value: msgspec.Struct, name: str) -> bool:
    field = next(field for field in msgspec.structs.fields(value) if field.name == name)
    default = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    return bool(getattr(value, name) == default)
