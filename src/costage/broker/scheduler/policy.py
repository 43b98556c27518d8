"""The scheduler's tuning parameters. `journal/scheduling-policy.md` has the measurements behind each default."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Policy:
    fill_lead: float = 0.5
    recall_lead: float = 2.0
    """A job is admitted once its expected wait after staging is at most this many of its fill or recall times."""
    tape_lead_mounts: float = 1.0
    """No job requests recalls while every drive has more work than this many mount times."""
    shared_mounts: float = 3.0
    """Unless the search decides otherwise, a mount serves each job that needs at most this many mount times on it."""
    shares_mounts: bool = True
    uses_idle_drives: bool = True
    replans_admitted_jobs: bool = True
    has_look_ahead: bool = True
    """Benchmarks turn these four off to measure each mechanism. Without look-ahead, eviction is LRU."""
    fill_space_slots: float = 1.2
    """Recalls leave a site the space for the fills of its next jobs, up to this multiple of its slots."""
    cold_penalty: float = 1.0
    """A job without cached data ranks as if it had arrived this many of its own time limits later."""
    link_price: float = 0.25
    """Remote reads must beat a fill by this fraction of the run time, because they leave no replica for later jobs."""
    shared_price: float = 1.0
    """The further price of remote reads of files that another waiting job needs at the same site."""
    space_price: float = 0.25
    """The price, per second, of second replicas that take all of a site's available space."""
    search_moves: int = 900
    """The limit of one plan search. With 0, jobs are planned greedily in fair-share order."""
    turnaround_weight: float = 0.3
    """The weight of the mean end time in the search's cost, relative to that of the last end time."""
    space_weight: float = 0.3
    """The same for the mean time until which a byte is needed. It groups jobs that share data."""
    admission_overtakes: int = 32
    """How many jobs may be admitted before the first, by fair share, that waits for tape or cache space."""
    start_overtakes: int = 4
    """How many jobs may start at a site before its first job, unless that is the first of all sites."""
    startup_price: float = 0.4
    """How many of its run times a short job waits to avoid remote reads, whose start would take it off its rate."""
