"""The scheduler's tuning parameters. `journal/{scheduling-policy,tape-plan,fills-and-space}.md` measure them."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Policy:
    fill_lead: float = 8.0
    recall_lead: float = 2.0
    """A job is admitted once its expected wait after staging is at most this many of its fill or recall times."""
    tape_lead_mounts: float = 1.0
    """A drive's next files are requested when it has less work left than this many mount times."""
    space_wait_leads: float = 4.0
    """A drive waits this many such leads for cache space. Then the job claims space for all of its files."""
    fill_ahead: float = 5.0
    """The cached files of a job that waits for tape are copied this many fill times before its planned start."""
    consumer_bonus: float = 0.6
    """In the choice of a recall's destination, a site that reads the file counts as this much emptier."""
    replans_admitted_jobs: bool = True
    has_look_ahead: bool = True
    """Benchmarks turn these two off to measure each mechanism. Without look-ahead, eviction is LRU."""
    cold_penalty: float = 1.0
    """A job without cached data ranks as if it had arrived this many of its own time limits later."""
    link_price: float = 0.8
    """Remote reads must beat a fill by this fraction of the run time, because they leave no replica for later jobs."""
    source_price: float = 0.15
    """The further price of each remote site, to whose servers every process must connect."""
    shared_price: float = 1.0
    """The further price of remote reads of files that another waiting job needs at the same site."""
    hidden_startup_factor: float = 0.25
    """Scales these three prices where few workers start with a remote file, since read-ahead then hides the link."""
    space_price: float = 0.25
    """The price, per second, of second replicas that take all of a site's available space."""
    search_moves: int = 800
    """The limit of one plan search. With 0, jobs are planned greedily in fair-share order."""
    turnaround_weight: float = 0.4
    """The weight of the mean end time in the search's cost, relative to that of the last end time."""
    space_weight: float = 0.7
    """The same for the time for which jobs keep the whole cache filled beyond its recall windows."""
    duplicate_weight: float = 1.0
    """The same for the time for which they fill it with second replicas."""
    load_weight: float = 1.0
    """The same for the mean end time of the busiest site's work."""
    drive_weight: float = 1.0
    """The same for the mean drive's end time, which makes every mount cost."""
    admission_overtakes: int = 32
    """How many jobs may be admitted before the first, by fair share, that waits for tape or cache space."""
    start_overtakes: int = 4
    """How many jobs may start at a site before its first job, unless that is the first of all sites."""
    startup_price: float = 0.4
    """How many of its run times a short job waits to avoid remote reads, whose start would take it off its rate."""
