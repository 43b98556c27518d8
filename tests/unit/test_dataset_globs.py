import pytest

from costage.model.records import FileInfo
from costage.model.state import ClusterState
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace


@pytest.mark.parametrize("pattern", ["/data/*/events.root", "/data/**/*.root", "/*/run*"])
def test_glob_over_many_directories_takes_few_queries(pattern, monkeypatch):
    catalog, queries = Catalog(), []
    paths, scan_files = [f"/data/run{index:05}/events.root" for index in range(5000)], catalog.scan_files
    catalog.add_files(FileInfo(index, path, 1, index, "adler32:1") for index, path in enumerate(paths))
    monkeypatch.setattr(catalog, "scan_files", lambda *arguments: queries.append(arguments) or scan_files(*arguments))
    assert [file.path for file in Namespace(catalog, ClusterState()).resolve_dataset([pattern])] == paths
    assert len(queries) < 100
