"""The scheduler's tuning parameters."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Policy:
    staging_lead: float = 2.0
    """A job is admitted once its expected wait for slots after staging is at most this many staging times."""
    tape_backlog_mounts: float = 4.0
    """No job adds a cartridge to the tape queue while every drive has more work than this many mount times."""
    cold_penalty: float = 20.0
    """A job without cached data ranks as if it had arrived this many of its own time limits later."""
    streaming_penalty: float = 0.25
    """Remote reads must beat a fill by this fraction of the run time, because they leave no replica for later jobs."""
