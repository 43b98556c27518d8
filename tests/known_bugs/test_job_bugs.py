"""Jobs that complete with a wrong result, or fail with a right one."""

import sys

import pytest

from tests.known_bugs.support import (
    archive_dataset,
    check_promise,
    mark_known_bug,
    wait_for_job,
)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)
