"""Why a job waits or has ended."""

import enum
from typing import NamedTuple

from costage.broker.context import BrokerContext
from costage.model.units import format_duration


class WaitCause(enum.StrEnum):
    """What a job waits for. The value is its `reason_code`."""

    PLANNING = "planning"
    DEPENDENCY = "dependency"
    STARTING = "starting"
    SLOTS = "slots"
    BANDWIDTH = "bandwidth"
    DISK_TIME = "disk_time"
    SCAN_RATE = "scan_rate"
    LINK = "link"
    CACHE = "cache"
    PINS = "pins"
    OUTPUT_SPACE = "output_space"
    TAPE = "tape"
    STAGING = "staging"
    RECALL_QUOTA = "recall_quota"
    RECALL_WINDOW = "recall_window"
    DATA_UNREACHABLE = "data_unreachable"
    SITE_UNREACHABLE = "site_unreachable"


class Reason(NamedTuple):
    """Why an attempt ends. Agents report further codes."""

    code: str
    text: str


class WaitReason(NamedTuple):
    code: WaitCause
    text: str


class Assessment(NamedTuple):
    """The latest planning result for an unfinished job. It changes too often to be committed."""

    reason: WaitReason | None
    estimated_start: float | None = None
    source_sizes: dict[str, int] | None = None
    staged_size: int = 0
    recall_size: int = 0
    site: str | None = None


def describe_silence(context: BrokerContext, now: float, site: str) -> WaitReason:
    silence = context.measure_site_silence(now, site)
    return WaitReason(
        WaitCause.SITE_UNREACHABLE, f"the agent of {site} has not reported for {format_duration(silence)}"
    )
