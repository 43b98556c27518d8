from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.history import fault_schedule
from tests.history.client import follow_load_end
from tests.history.fault_schedule import Fault
from tests.history.scenario import Scenario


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
    delays = []
    fault_schedule.run_periods(None, schedule, None, SimpleNamespace(postpone_load_end=delays.append))
    assert offsets == [30, expected_offset]
    assert delays == [0, expected_offset - 155]


def test_load_continues_until_the_last_fault_has_ended(tmp_path):
    scenario = Scenario(0, 50, {}, {}, 90, 30, 0.03, has_pending_faults=True)
    assert scenario.is_under_load(1000)
    replace(scenario, delay=20, has_pending_faults=False).save(tmp_path)
    follow_load_end(scenario, tmp_path)
    assert scenario.is_under_load(69)
    assert not scenario.is_under_load(70)
