"""Open bugs of the Python API and of copies."""

import pyarrow

import costage
from tests.known_bugs.support import check_promise, mark_known_bug, read_output


@mark_known_bug("T17-3")
def test_unclosed_arrow_stream_is_not_saved_when_its_function_returns(testbed):
    def write_rows():
        stream = pyarrow.output_stream(costage.open(path, "wb"), buffer_size=4096)
        stream.write(b"row 1")

    path = "/outputs/demo/unclosed"
    testbed.run_function("east", write_rows)
    content, is_complete = read_output(testbed, path)
    check_promise(not is_complete, f"the unclosed content {content!r} is complete")
