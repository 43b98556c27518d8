"""Calendars: the booked amount of each rate-like resource as a step function of time."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Mapping
from typing import Literal, NamedTuple

from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.model.units import format_rate

# Absorbs the rounding error that adding and removing rates leaves behind; far below one slot or one byte a second.
TOLERANCE = 1e-2


class Resource(NamedTuple):
    kind: Literal[WaitCause.SLOTS, WaitCause.BANDWIDTH, WaitCause.DISK_TIME, WaitCause.SCAN_RATE, WaitCause.LINK]
    """Disk time is counted in busy disks, and the scan rate in the bytes a second that sparse readers span."""
    site: str
    destination: str = ""
    """For a link, the site that receives from `site`."""


Demand = Mapping[Resource, float]


class Calendar:
    """One resource. `_booked[i]` holds from `_times[i]` until `_times[i + 1]`."""

    def __init__(self, capacity: float) -> None:
        self.capacity = capacity
        self._times = [-math.inf]
        self._booked = [0.0]

    def copy(self) -> "Calendar":
        calendar = Calendar(self.capacity)
        calendar._times, calendar._booked = self._times.copy(), self._booked.copy()
        return calendar

    def _split_step(self, time: float) -> int:
        index = bisect_left(self._times, time)
        if index == len(self._times) or self._times[index] != time:
            self._times.insert(index, time)
            self._booked.insert(index, self._booked[index - 1])
        return index

    def add_booking(self, start: float, end: float, amount: float) -> None:
        """Book `amount` over [start, end). A negative `amount` removes a booking."""
        for index in range(self._split_step(start), self._split_step(end)):
            self._booked[index] += amount

    def get_free_amount(self, start: float, end: float) -> float:
        """Return the smallest unbooked amount over [start, end); negative when overbooked."""
        first_index = bisect_right(self._times, start) - 1
        return self.capacity - max(self._booked[first_index : max(bisect_left(self._times, end), first_index + 1)])

    def find_start(self, earliest: float, duration: float, amount: float) -> float:
        """Return the first time from `earliest` at which `amount` is free for `duration`, or infinity."""
        times, limit = self._times, self.capacity - amount + TOLERANCE
        start = earliest
        for index in range(bisect_right(times, earliest) - 1, len(times)):
            if times[index] >= start + duration:
                break
            if self._booked[index] > limit:
                start = times[index + 1] if index + 1 < len(times) else math.inf
        return start


class CalendarSet:
    """The calendars of all resources. A demand is booked on all of its resources or on none."""

    def __init__(self, capacities: Demand) -> None:
        self._capacities = capacities
        self._calendars: dict[Resource, Calendar] = {}

    def __getitem__(self, resource: Resource) -> Calendar:
        if resource not in self._calendars:
            self._calendars[resource] = Calendar(self._capacities.get(resource, 0.0))
        return self._calendars[resource]

    def exclude_booking(self, start: float, end: float, demand: Demand) -> "CalendarSet":
        """Return a read-only view without one booking."""
        calendars = CalendarSet(self._capacities)
        calendars._calendars = self._calendars | {resource: self[resource].copy() for resource in demand}
        calendars.remove_booking(start, end, demand)
        return calendars

    def add_booking(self, start: float, end: float, demand: Demand) -> None:
        for resource, amount in demand.items():
            self[resource].add_booking(start, end, amount)

    def remove_booking(self, start: float, end: float, demand: Demand) -> None:
        for resource, amount in demand.items():
            self[resource].add_booking(start, end, -amount)

    def find_start(self, earliest: float, duration: float, demand: Demand) -> float:
        """Return the first time from `earliest` at which all of `demand` is free for `duration`, or infinity."""
        start, previous_start = earliest, -math.inf
        while previous_start < start < math.inf:
            previous_start = start
            for resource, amount in demand.items():
                start = self[resource].find_start(start, duration, amount)
        return start

    def find_shortage(self, start: float, end: float, demand: Demand) -> tuple[Resource, float] | None:
        """Return the first resource of `demand` that does not fit over [start, end), and its free amount."""
        for resource, amount in demand.items():
            free_amount = self[resource].get_free_amount(start, end)
            if amount > free_amount + TOLERANCE:
                return resource, max(free_amount, 0.0)
        return None


def _format_amount(resource: Resource, amount: float) -> str:
    return {WaitCause.SLOTS: f"{amount:.0f}", WaitCause.DISK_TIME: f"{amount:.3g}"}.get(resource.kind) or format_rate(
        amount
    )


def describe_resource(resource: Resource, amount: float) -> str:
    unit = {
        WaitCause.SLOTS: f"slots at {resource.site}",
        WaitCause.BANDWIDTH: f"of server bandwidth at {resource.site}",
        WaitCause.SCAN_RATE: f"of scanned span at {resource.site}",
        WaitCause.DISK_TIME: f"disks' time at {resource.site}",
        WaitCause.LINK: f"on the link from {resource.site} to {resource.destination}",
    }[resource.kind]
    return f"{_format_amount(resource, amount)} {unit}"


def describe_shortage(resource: Resource, amount: float, free_amount: float, capacity: float) -> WaitReason:
    free_text = f"{_format_amount(resource, free_amount)} of {_format_amount(resource, capacity)} free"
    return WaitReason(resource.kind, f"needs {describe_resource(resource, amount)}; {free_text}")
