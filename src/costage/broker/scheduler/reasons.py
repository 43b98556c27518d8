"""Why a job waits, with numbers."""

from typing import NamedTuple

from costage.broker.scheduler.calendars import Resource
from costage.model.units import format_rate


class Reason(NamedTuple):
    code: str
    text: str

    @property
    def is_start_shortage(self) -> bool:
        """Whether the job waits for a resource that has a calendar."""
        return self.code in ("slots", "bandwidth", "link")


class Assessment(NamedTuple):
    """The latest planning result for an unfinished job. It changes too often to be committed."""

    reason: Reason
    estimated_start: float | None = None
    source_sizes: dict[str, int] | None = None
    staged_size: int = 0
    recall_size: int = 0
    site: str | None = None
    ready_at: float = 0.0
    """The estimated end of staging."""


def describe_resource(resource: Resource, amount: float) -> str:
    match resource.kind:
        case "slots":
            return f"{amount:.0f} slots at {resource.site}"
        case "bandwidth":
            return f"{format_rate(amount)} of server bandwidth at {resource.site}"
        case "link":
            return f"{format_rate(amount)} on the link from {resource.site} to {resource.destination}"


def describe_shortage(resource: Resource, amount: float, free_amount: float, capacity: float) -> Reason:
    free_text, capacity_text = (
        f"{value:.0f}" if resource.kind == "slots" else format_rate(value) for value in (free_amount, capacity)
    )
    return Reason(resource.kind, f"needs {describe_resource(resource, amount)}; {free_text} of {capacity_text} free")
