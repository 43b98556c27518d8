"""A pickled uproot tree keeps the version of its file."""

import copy
import pickle
import shutil

import fsspec
import numpy
import pytest
import uproot

import costage
from tests.programs import INTERFACE_TOPOLOGY

URL = "costage:///outputs/demo/events.root"


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def write_events(path, value):
    with uproot.recreate(path, compression=None) as file:
        file.mktree("Events", {"x": "int64"}).extend({"x": numpy.full(1000, value)})


def read_first_value(pickled_tree):
    return int(pickle.loads(pickled_tree)["x"].array(library="np")[0])


def test_tree_in_another_process_reads_its_version_or_raises(testbed, tmp_path):
    def pickle_trees():
        for path in paths:
            write_events(path, 1)
        return [pickle.dumps(copy.deepcopy(uproot.open(path)["Events"])) for path in paths]

    paths = [URL, str(tmp_path / "local.root")]
    remote_tree, local_tree = testbed.run_function("east", pickle_trees)
    assert read_first_value(local_tree) == 1 and b"costage.access" not in local_tree
    assert testbed.run_function("east", read_first_value, remote_tree) == 1
    testbed.run_function("east", write_events, URL, 2)
    with pytest.raises(costage.ConflictError):
        testbed.run_function("east", read_first_value, remote_tree)


@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_cached_tree_in_another_process_reads_its_version_or_raises(testbed, cache):
    testbed.run_function("east", write_events, URL, 1)
    pickled_tree = testbed.run_function("east", lambda: pickle.dumps(uproot.open(f"{cache}::{URL}")["Events"]))
    assert testbed.run_function("east", read_first_value, pickled_tree) == 1
    testbed.run_function("east", write_events, URL, 2)
    with pytest.raises(costage.ConflictError):
        testbed.run_function("east", read_first_value, pickled_tree)


@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_open_tree_raises_after_a_replacement_through_its_cache(testbed, cache):
    def read_trees(url):
        write_events(url, 1)
        tree = uproot.open(url)["Events"]
        write_events(url, 2)
        with pytest.raises(costage.ConflictError):
            tree["x"].array(library="np")
        return int(uproot.open(url)["Events"]["x"].array(library="np")[0])

    assert testbed.run_function("east", read_trees, f"{cache}::{URL}") == 2


@pytest.mark.parametrize(
    "url",
    [
        "zip://a.root::costage:///outputs/demo/archives/a.zip",
        "simplecache::zip://a.root::costage:///outputs/demo/archives/a.zip",
        "zip://a.root::simplecache::costage:///outputs/demo/archives/a.zip",
        "tar://a.root::costage:///outputs/demo/archives/a.tar",
        "dir://a.root::costage:///outputs/demo/archives",
    ],
)
def test_tree_of_a_chained_url_reads_its_version_or_raises(testbed, tmp_path, url):
    def save_files(value):
        write_events(tmp_path / "a.root", value)
        archives = [shutil.make_archive(tmp_path / "a", name, tmp_path, "a.root") for name in ("zip", "tar")]
        fsspec.filesystem("costage").put([str(tmp_path / "a.root"), *archives], "/outputs/demo/archives/")

    testbed.run_function("east", save_files, 1)
    pickled_tree = testbed.run_function("east", lambda: pickle.dumps(uproot.open({url: "Events"})))
    assert testbed.run_function("east", read_first_value, pickled_tree) == 1
    testbed.run_function("east", save_files, 2)
    with pytest.raises(costage.ConflictError):
        testbed.run_function("east", read_first_value, pickled_tree)
