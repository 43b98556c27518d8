import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from costage.model.striping.domains import build_layout
from costage.scheduler.admission.calendars import CalendarSet, Resource
from costage.scheduler.admission.capacity import compute_steered_rate
from tests.striping import remove_parity

SLOTS, LINK = Resource("slots", "east"), Resource("link", "west", "east")
DEMANDS = st.fixed_dictionaries({SLOTS: st.integers(0, 11), LINK: st.integers(0, 11)})
BOOKINGS = st.tuples(st.integers(0, 20), st.integers(1, 10), DEMANDS)


@given(st.lists(BOOKINGS, max_size=8), BOOKINGS)
def test_find_start_matches_exhaustive_search(bookings, request):
    calendars = CalendarSet({SLOTS: 10, LINK: 10})
    for start, duration, demand in bookings:
        calendars.add_booking(start, start + duration, demand)
    earliest, duration, demand = request

    def fits_at(time):
        active = [other for start, length, other in bookings if start <= time < start + length]
        return all(sum(item[resource] for item in [*active, demand]) <= 10 for resource in demand)

    starts = (start for start in range(earliest, 31) if all(map(fits_at, range(start, start + duration))))
    assert calendars.find_start(earliest, duration, demand) == next(starts, math.inf)


def test_one_slow_server_costs_little_bandwidth_only_with_parity():
    capacities = {f"server-{index}": 100 for index in range(40)}
    rates = dict.fromkeys(capacities, 100.0) | {"server-0": 20.0}
    assert compute_steered_rate(build_layout(1, "east", capacities), rates) > 0.95 * 4000
    plain_rate = compute_steered_rate(remove_parity(build_layout(1, "east", capacities)), rates)
    assert plain_rate == pytest.approx(800, rel=0.03)
