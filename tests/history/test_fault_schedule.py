import pytest

from tests.history import fault_schedule
from tests.history.fault_schedule import Fault


@pytest.mark.parametrize(
    ("kind", "end_offset", "expected_offset"),
    [("destroy", 80, 155), ("destroy", 140, 215), ("kill", 130, 155), ("kill", 140, 165)],
)
def test_late_fault_postpones_the_next_period(monkeypatch, kind, end_offset, expected_offset):
    offsets = []

    def run_schedule(scenario, schedule, recorder, injector):
        offsets.extend(fault.offset for fault in schedule)
        return [(fault, end_offset) for fault in schedule]

    monkeypatch.setattr(fault_schedule, "run_schedule", run_schedule)
    schedule = [Fault(kind, ["east"], offset=30), Fault("destroy", ["west"], offset=155)]
    fault_schedule.run_periods(None, schedule, None, None)
    assert offsets == [30, expected_offset]
