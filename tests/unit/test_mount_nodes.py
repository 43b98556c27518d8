import errno

import pytest

from costage.access.mount import nodes
from costage.protocol.api.user_api import Entry


def test_table_discards_the_least_recently_used_file_that_is_not_open(monkeypatch):
    monkeypatch.setattr(nodes, "MAX_FILE_NODE_COUNT", 3)
    table = nodes.NodeTable()
    directory = table.record_lookup(Entry("/data", is_directory=True))
    opened, used, unused = (table.record_lookup(Entry(f"/data/{name}")) for name in "abc")
    opened.handle_count = 1
    table.get_node(used.id)
    new = table.record_lookup(Entry("/data/d"))
    assert [table.get_node(node.id) for node in (directory, opened, used, new)] == [directory, opened, used, new]
    with pytest.raises(OSError, match="unknown node") as error:
        table.get_node(unused.id)
    assert error.value.errno == errno.ESTALE and table.find_node(unused.path) is None
    table.forget_lookups(unused.id, 1)
