"""Which file a worker is expected to scan next."""

import pytest

from costage.client.read.file_order import FileOrder


@pytest.fixture
def order():
    order = FileOrder()
    order.add_sequence(["/a", "/b"], ["/c"])
    return order


def scan_files(order, *paths):
    for path in paths:
        order.unclaimed_paths.discard(path)
        for offset in range(0, 1000, 100):
            order.record_scan(path, offset, offset + 100, 1000)


def test_first_pass_continues_into_the_next_task_unless_another_is_likely(order):
    scan_files(order, "/a", "/b")
    assert order.predict_repetition("/a", is_likely=True) is order.predict_repetition("/b", is_likely=False) is None
    assert (order.predict_repetition("/b", is_likely=True), order.predict_next_path("/b")) == ("/a", "/c")


def test_second_pass_predicts_further_ones_and_as_many_in_the_next_task(order):
    scan_files(order, "/a", "/b", "/a")
    assert (order.predict_next_path("/a"), order.predict_repetition("/b", is_likely=False)) == ("/b", "/a")
    order.add_sequence(["/c"], ["/d"])
    assert order.predict_repetition("/c", is_likely=False) == "/c"
    scan_files(order, "/c", "/c")
    assert (order.predict_repetition("/c", is_likely=True), order.predict_next_path("/c")) == (None, "/d")


def test_second_announcement_of_a_task_only_adds_its_successor(order):
    scan_files(order, "/a", "/b", "/a")
    order.add_sequence(["/a", "/b"], ["/d"])
    assert not order.knows_pass_count and order.get_next_path("/b") == "/d"


def test_task_with_a_single_pass_ends_the_prediction_of_repetitions(order):
    scan_files(order, "/a", "/b")
    order.add_sequence(["/c"], ["/d"])
    assert (order.predict_repetition("/c", is_likely=True), order.predict_next_path("/c")) == (None, "/d")
