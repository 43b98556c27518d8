"""A release can run beside its predecessor only if it gates whatever it adds to their messages and records."""

import enum

import msgspec
import pytest

from costage.model import versions
from tests import schema


def test_source_adds_only_what_it_declares():
    release, version, lines = schema.load_snapshot()
    assert release == versions.RELEASE, schema.__doc__
    additions = {name for each, names in versions.ADDITIONS.items() if each > version for name in names}
    violations = schema.list_violations(lines, schema.describe_source(), additions)
    assert not violations, schema.__doc__


def describe_record(*fields, members="a", variants=("Old",)):
    union = None
    for name in variants:
        union = msgspec.defstruct(name, [], tag=True) | union
    fields = [("state", enum.StrEnum("State", members)), ("changes", list[union]), *fields]
    return schema.Schema(msgspec.defstruct("Record", fields)).lines


SIZE = "size", int, 0


@pytest.mark.parametrize(
    ("lines", "additions", "expected"),
    [
        (describe_record(SIZE), "", ""),
        (describe_record(), "", "changed or removed"),
        (describe_record(("size", int, 1)), "Record.size", "changed or removed"),
        (describe_record(("size", int | None, 0)), "Record.size", "not in ADDITIONS"),
        (describe_record(SIZE, ("name", str, "")), "", "not in ADDITIONS"),
        (describe_record(SIZE, ("name", str, "")), "Record.name", ""),
        (describe_record(("name", str), SIZE), "Record.name", "lacks a default"),
        (describe_record(SIZE, members="a b"), "", "not in ADDITIONS"),
        (describe_record(SIZE, members="a b"), "State.b", ""),
        (describe_record(SIZE, variants=("Old", "New")), "", "not in ADDITIONS"),
        (describe_record(SIZE, variants=("Old", "New")), "New", ""),
    ],
)
def test_planted_change_is_reported_unless_it_is_a_declared_addition(lines, additions, expected):
    violations = schema.list_violations(describe_record(SIZE), lines, set(additions.split()))
    assert next(iter(violations), "").partition(":")[0] == expected
