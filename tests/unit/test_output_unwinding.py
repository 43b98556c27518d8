"""Which calls of `close` save an output while an exception is being handled."""

import contextlib
import io
from unittest.mock import Mock

import pyarrow
import pytest

from costage.client.write.forked_saves import _SHARED_ATTRIBUTES
from costage.client.write.output import OutputFile


def create_uploader():
    return Mock(path="/outputs/demo/a", is_append_only=False, **dict.fromkeys(_SHARED_ATTRIBUTES))


@contextlib.contextmanager
def close_in_finally(file):
    try:
        yield
    finally:
        file.close()


@pytest.mark.parametrize("wrap_file", [contextlib.closing, io.TextIOWrapper, close_in_finally])
def test_wrappers_save_only_without_an_exception(wrap_file):
    uploader = create_uploader()
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        for _ in range(3):
            stack.enter_context(wrap_file(OutputFile(uploader, "wb")))
        raise ZeroDivisionError
    uploader.save_file.assert_not_called()
    with wrap_file(OutputFile(uploader, "wb")):
        pass
    uploader.save_file.assert_called_once()


def test_close_in_an_except_clause_saves():
    uploader = create_uploader()
    file = OutputFile(uploader, "wb")
    try:
        with contextlib.closing(OutputFile(create_uploader(), "wb")):
            raise ZeroDivisionError
    except ZeroDivisionError:
        file.close()
    uploader.save_file.assert_called_once()


def test_file_opened_during_cleanup_is_saved():
    uploader = create_uploader()
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.callback(lambda: OutputFile(uploader, "wb").close())
        raise ZeroDivisionError
    uploader.save_file.assert_called_once()


@pytest.mark.parametrize("options", [{"compression": "gzip"}, {"buffer_size": 4096}])
def test_arrow_stream_of_a_failed_function_is_not_saved(options):
    def write_rows(error=None):
        stream = pyarrow.output_stream(OutputFile(uploader, "wb"), **options)
        stream.write(b"row")
        if error:
            raise error
        stream.close()

    uploader = create_uploader()
    with pytest.warns(RuntimeWarning, match="garbage collection") as records:
        try:
            write_rows(ZeroDivisionError)
        except ZeroDivisionError:
            uploader.save_file.assert_not_called()
        try:
            write_rows(ZeroDivisionError)
        except ZeroDivisionError as error:
            assert error.__traceback__
    assert len(records) == 2
    uploader.save_file.assert_not_called()
    write_rows()
    uploader.save_file.assert_called_once()
