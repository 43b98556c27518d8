"""A glob that lets the agent filter each listing finds what fsspec finds in the whole tree."""

import itertools
from unittest.mock import Mock

import pytest
from fsspec.implementations.memory import MemoryFileSystem

from costage.access.filesystem import CostageFileSystem
from costage.model.records import FileInfo, Output
from costage.model.state import ClusterState
from costage.protocol.api.user_api import StatPath
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace

NAMES = ["a1", "a2.root", "b1.root", "å1", "a]", "^1", "A1", "x[y"]
PATHS = [f"/då/{directory}{name}" for directory in ("", "a/", "a/b/", "a.root/", "b-/") for name in NAMES]
OUTPUT_PATHS = [f"/outputs{path}" for path in PATHS]
COMPONENTS = ["*", "**", "a", "a*", "*1", "?1*", "[!a]1", "[^a]1", "a[]]", "[a-b]?.root", "*.root", "*[y"]


@pytest.fixture
def listings():
    return []


@pytest.fixture
def filesystem(monkeypatch, listings):
    (catalog := Catalog()).add_files(FileInfo(index, path, 1, index, "adler32:1") for index, path in enumerate(PATHS))
    namespace = Namespace(catalog, state := ClusterState())
    for index, path in enumerate(OUTPUT_PATHS, start=len(PATHS)):
        state.apply(Output(path, index, 1, index, "adler32:1", "då", 0.0))

    def run_query(session, request, path, timeout):
        if isinstance(request, StatPath):
            return namespace.stat_path(path)
        listings.append(namespace.list_directory(request, is_slice=True))
        return listings[-1]

    monkeypatch.setattr("costage.store.names.namespace.MAX_SEARCHED_FILE_COUNT", 2)
    monkeypatch.setattr("costage.client.client.Session", Mock())
    monkeypatch.setattr("costage.client.client.run_query", run_query)
    return CostageFileSystem()


@pytest.mark.parametrize(("prefix", "slice_entry_count"), [("", 272), ("/outputs", 272), ("/outputs", 1)])
def test_filters_lose_no_match(filesystem, monkeypatch, prefix, slice_entry_count):
    monkeypatch.setattr("costage.store.names.namespace._SLICE_ENTRY_COUNT", slice_entry_count)
    reference = MemoryFileSystem(skip_instance_cache=True)
    reference.store, reference.pseudo_dirs = {}, [""]
    reference.pipe(dict.fromkeys(PATHS + OUTPUT_PATHS, b""))
    for components in itertools.chain(*(itertools.product(COMPONENTS, repeat=count) for count in (1, 2))):
        for root in ("/då", "/d*", "/då/*"):
            pattern = "/".join([prefix + root, *components])
            assert filesystem.glob(pattern) == reference.glob(pattern), pattern


def test_files_that_do_not_match_are_not_sent(filesystem, listings):
    assert filesystem.glob("/då/a/b/*2.root") == ["/då/a/b/a2.root"]
    assert sum(len(listing.entries) for listing in listings) == 1 < len(listings)


def test_glob_of_outputs_takes_one_listing(filesystem, listings):
    assert filesystem.glob("/outputs/då/*/*/a1") == ["/outputs/då/a/b/a1"]
    assert len(listings) == 1
