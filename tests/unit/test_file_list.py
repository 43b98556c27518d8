import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from costage.cli._file_list import parse_file_list, quote_path, read_file_list
from costage.model.errors import UsageError


@pytest.mark.parametrize(
    "text",
    [
        "/data/a\n/data/b c",
        "\ufeff/data/a\r\n/data/b c\r\n",
        "/data/a\r/data/b c\r",
        "# Run 1\n\n  /data/a\t\n,,\n/data/b c;;\n",
        "'/data/a',\n\"/data/b c\"\n",
        "costage:///data/a\n//data/./b c/\n",
    ],
)
def test_common_spellings_give_the_same_paths(tmp_path, text):
    (tmp_path / "list").write_bytes(text.encode())
    assert read_file_list(str(tmp_path / "list")) == ["/data/a", "/data/b c"]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"/data/a\ndata/b\n", "line 2: invalid path 'data/b'"),
        (b"Run 1\n/data/a\n", "line 1: .* start titles and comments with '#'"),
        (b"\n# nothing\n", "is empty"),
        ("/data/a\n".encode("utf-16"), "not UTF-8"),
    ],
)
def test_ambiguous_list_is_refused_with_its_cause(tmp_path, content, expected):
    (tmp_path / "list").write_bytes(content)
    with pytest.raises(UsageError, match=expected):
        read_file_list(str(tmp_path / "list"))


@given(st.text("/.a#\"', \r\n\0\t\u2028"))
def test_any_text_gives_absolute_paths_or_a_usage_error(text):
    with contextlib.suppress(UsageError):
        for path in parse_file_list("/" + text, "list"):
            assert path.startswith("/")
            assert path.isprintable()
            assert ".." not in path.split("/")


@pytest.mark.parametrize("line", ["/data/a.root\t3000", "3 MB  east,tape  /data/a.root"])
def test_extra_columns_are_named_as_the_cause(line):
    with pytest.raises(UsageError, match="without other columns"):
        parse_file_list(line, "list")


def test_listed_paths_keep_their_final_characters():
    paths = ["/data/a", "/data/a ", "/data/a,", '/data/a";', "/data/a'"]
    assert parse_file_list("\n".join(map(quote_path, paths)), "list") == paths
