"""Open bugs of the catalog's import."""

from contextlib import suppress

from costage.model.errors import UsageError
from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.test_catalog_dumps import parse_dump


@mark_known_bug("header label")
def test_second_header_with_an_unknown_label_swaps_no_columns():
    with suppress(UsageError):
        sizes = [file.size for file in parse_dump("path,size,adler32\n/a,3,1\n# cols path,adler32,size\n/b,1,3\n")]
        check_promise(sizes == [3, 3], f"imported the sizes {sizes}")
