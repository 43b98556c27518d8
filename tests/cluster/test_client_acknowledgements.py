"""A client call that returns has done all of its work, once."""

from unittest.mock import patch

import pytest

import costage
from costage.client.session import Session
from costage.protocol.upload_api import CommitUpload
from tests.programs import INTERFACE_TOPOLOGY


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture
def path(tmp_path):
    return f"/outputs/demo/{tmp_path.name}"


def save_output(path, data, mode="wb"):
    with costage.open(path, mode) as file:
        file.write(data)


def read_output(path):
    with costage.open(path) as file:
        return file.read()


def fail_commit(file, error_type, before_commit=lambda: None):
    """Call `file.close`, and replace the reply to its commit by an error."""

    def call(session, request, **options):
        if not isinstance(request, CommitUpload):
            return original_call(session, request, **options)
        with patch.object(Session, "call", original_call):
            before_commit()
        try:
            original_call(session, request, **options)
        finally:
            raise error_type("the reply was lost")

    original_call = Session.call
    with patch.object(Session, "call", call), pytest.raises(error_type):
        file.close()


@pytest.mark.parametrize("error_type", [costage.CostageTimeoutError, costage.AuthenticationError])
def test_repeated_close_does_not_undo_a_later_version(testbed, path, error_type):
    def close_twice():
        for mode in ("xb", "wb", "ab", "r+b"):
            file = costage.open(path, mode)
            file.write(b"first")
            fail_commit(file, error_type)
            save_output(path, b"later")
            file.close()
            assert read_output(path) == b"later", mode

    testbed.run_function("east", close_twice)


def test_repeated_close_of_an_append_saves_each_byte_once(testbed, path):
    def close_repeatedly():
        file = costage.open(path, "ab")
        file.write(b"a")
        fail_commit(file, costage.CostageTimeoutError, lambda: save_output(path, b"1", "ab"))
        file.fsync()
        file.write(b"b")
        fail_commit(file, costage.CostageTimeoutError)
        save_output(path, b"2", "ab")
        file.write(b"c")
        file.close()
        return read_output(path)

    assert testbed.run_function("east", close_repeatedly) == b"1ab2c"
