"""A seeded schedule of overlapping faults, and its execution."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, field, replace

from tests.history.scenario import COLD_DATASET_INTERVAL

ROLES = ("blockserver", "broker", "agent", "mover", "etcd")
DISK_ERRORS = ("EIO", "ENOSPC")
VARIANTS = (
    *itertools.product(("kill", "pause", "erase", "rollback", "full-disk"), ROLES),
    *itertools.product(("partition", "one-way"), ("site", "link", "process", "compute-host")),
    *itertools.product(("corrupt-disk",), ("flip", "swap", "truncate")),
    *itertools.product(("kill", "pause"), ("two-servers", "all-brokers", "two-members")),
    *itertools.product(("degrade",), ("--rate=1MB/s", "--round-trip=300ms", "--loss=0.05")),
    *itertools.product(("fail-disk",), DISK_ERRORS),
    *itertools.product(("kill", "pause"), ("server-host",)),
    ("rollback", "site"),
    ("partition", "lasting-link"),
    ("kill", "gateway"),
    ("pause", "gateway"),
    ("pause", "all-servers"),
    ("fail-drive", "failed"),
    ("fail-drive", "stalled"),
    ("slow", "0.2"),
    ("slow", "0.02"),
    ("add-server", ""),
    ("corrupt-tape", ""),
    ("destroy", ""),
)
SLOW_VARIANTS = (
    *itertools.product(("slow-disk",), ROLES),
    *itertools.product(("stalled-disk",), ROLES),
    ("degrade", "--rate=100kB/s"),
)
"""They need modelled hard disks for every role."""
DISK_LOSS_KINDS = ("erase", "rollback", "corrupt-disk", "destroy", "add-server")
"""The undo of add-server removes the server with its disk."""
PERIOD = 150.0
DISK_LOSS_TIME = 80.0
QUIET_TIME = 20.0
"""Outputs survive the loss of one site at a time. So only one site loses disks in a period, in its first
DISK_LOSS_TIME seconds, and its last QUIET_TIME seconds have no fault."""
SNAPSHOT_AGE = 8.0
LASTING_FAULT_DURATION = 50.0
"""Exceeds the time for which a read may wait while a copy is reachable."""
ADMIN_OPERATIONS = ("restore", "control-loss", "drain")
DRAIN_TIMEOUT = 90.0


@dataclass
class Fault:
    fault: str
    """A KIND of `costage testbed fault`, or one of ADMIN_OPERATIONS. `fail-disk` takes an error name instead."""
    arguments: list
    targets: list = field(default_factory=list)
    """The affected processes; for a partition, those on the first side."""
    other_side: list = field(default_factory=list)
    offset: float = 0.0
    duration: float = 0.0


def get_added_server(scenario, site):
    return f"server-{site}-{len(scenario.list_processes('blockserver', site))}"


def _draw_partition(scenario, generator, variant, flags):
    site, other_site = generator.sample(list(scenario.slots), 2)
    agents = [scenario.list_processes("agent", name)[0] for name, slot_count in scenario.slots.items() if slot_count]
    sides = {"process": list(scenario.processes), "compute-host": agents}
    side = generator.choice(sides.get(variant, [site]))
    targets = scenario.list_processes(site=site)
    if variant in sides:
        targets = scenario.list_host_processes(scenario.get_host(side))
    if variant.endswith("link"):
        return Fault("partition", [site, other_site, *flags], targets, scenario.list_processes(site=other_site))
    return Fault("partition", [side, *flags], targets, [name for name in scenario.processes if name not in targets])


def _draw_fault(scenario, generator, kind, variant, site, offset):
    """Return None if `site` has no process for the variant."""
    servers = generator.sample(scenario.list_processes("blockserver", site), 2)
    mover = generator.choice(scenario.list_processes("mover"))
    host_servers = scenario.list_host_processes(scenario.get_host(servers[0]))
    match kind:
        case "partition" | "one-way":
            return _draw_partition(scenario, generator, variant, ["--one-way"] * (kind == "one-way"))
        case "degrade":
            sites = sorted(generator.sample(list(scenario.slots), 2))
            return Fault(kind, [*sites, variant], *(scenario.list_processes(site=each) for each in sites))
        case "corrupt-disk":
            return Fault(kind, [servers[0], f"--mode={variant}"], servers[:1])
        case "slow":
            return Fault(kind, [servers[0], f"--fraction={variant}"], host_servers)
        case "slow-disk" | "stalled-disk":
            name = generator.choice(scenario.list_processes(variant))
            return Fault("slow-disk", [name, f"--fraction={0.02 * (kind == 'slow-disk')}"], [name])
        case "fail-disk":
            return Fault(kind, [variant], servers[: generator.randint(1, 2)])
        case "fail-drive":
            return Fault(kind, [mover] + ["--stalled"] * (variant == "stalled"), [mover])
        case "corrupt-tape":
            dataset = scenario.get_cold_dataset(scenario.start + offset + COLD_DATASET_INTERVAL)
            return Fault(kind, [generator.choice(scenario.list_files(dataset)), f"--reads={generator.randint(1, 2)}"])
        case "add-server":
            return Fault(kind, [site, "--capacity=150MB", "--rate=30MB/s"], [get_added_server(scenario, site)])
        case "destroy":
            return Fault(kind, [site], [*scenario.list_processes(site=site), get_added_server(scenario, site)])
    candidates = scenario.list_processes(variant, site if kind in DISK_LOSS_KINDS else None)
    targets = {
        "two-servers": servers,
        "server-host": host_servers,
        "site": scenario.list_processes(site=site),
        "all-servers": scenario.list_processes("blockserver"),
        "all-brokers": scenario.list_processes("broker"),
        "two-members": generator.sample(scenario.list_processes("etcd"), 2),
    }.get(variant, candidates and [generator.choice(candidates)])
    return Fault(kind, targets, targets) if targets else None


def plan_hidden_rollback(scenario, sites, offset):
    """Roll the first site back while the second lacks the latest commits, and the third, which has them, is down."""
    site, *other_sites = sites
    names = scenario.list_processes(site=site)
    outdated, current = (
        [name for role in ("etcd", "broker", "agent") for name in scenario.list_processes(role, other_site)]
        for other_site in other_sites
    )
    rollback_offset = offset + SNAPSHOT_AGE + 6
    return [
        Fault("kill", outdated, outdated, offset=offset, duration=rollback_offset - offset + 4),
        Fault("kill", current, current, offset=rollback_offset, duration=25),
        Fault("rollback", names, names, offset=rollback_offset, duration=4),
    ]


def _plan_admin_operations(scenario, sites, names):
    """Each period has a restore among its disk losses, and a drain at a site that loses no disk."""
    generator = random.Random(f"{scenario.seed} admin")
    for index in range(int((scenario.duration + PERIOD - DISK_LOSS_TIME) / PERIOD)):
        server = generator.choice(scenario.list_processes("blockserver", sites[(index + 1) % len(sites)]))
        backup_offset, drain_offset = (index * PERIOD + generator.uniform(15, 35) for _ in range(2))
        if "restore" in names or "control-loss" in names:
            yield Fault("backup", [], offset=backup_offset)
            yield Fault(
                "restore",
                ["control-loss"] * ("control-loss" in names),
                offset=backup_offset + generator.uniform(15, 45),
            )
        if "drain" in names:
            yield Fault("drain", [server], offset=drain_offset, duration=DRAIN_TIMEOUT)


def _can_interfere(first, second):
    """Return whether the undo of one fault could end the other."""
    if first.other_side or second.other_side:
        return first.fault == second.fault
    # A drain has no targets, because it explains no unavailable copy.
    first_names, second_names = (each.arguments if each.fault == "drain" else each.targets for each in (first, second))
    return bool({*first_names} & {*second_names})


def _has_conflict(first, second):
    start = max(each.offset - SNAPSHOT_AGE * (each.fault == "rollback") for each in (first, second))
    return start <= min(each.offset + each.duration for each in (first, second)) + 2 and _can_interfere(first, second)


def build_schedule(scenario, mean_interval, kinds=None, admin_operations=(), all_variants=VARIANTS):
    """Draw the variants without replacement, so that a few minutes cover all of them."""
    generator = random.Random(scenario.seed)
    sites = generator.sample(list(scenario.slots), len(scenario.slots))
    variants = [variant for variant in all_variants if kinds is None or variant[0] in kinds]
    schedule, pending, offset = list(_plan_admin_operations(scenario, sites, admin_operations)), [], 3.0
    if kinds is None or "rollback" in kinds:
        for index in range(1, int((scenario.duration + PERIOD - DISK_LOSS_TIME) / PERIOD), 2):
            ordered_sites = [sites[(index + shift) % len(sites)] for shift in range(3)]
            schedule += plan_hidden_rollback(scenario, ordered_sites, index * PERIOD + generator.uniform(0, 30))
    while (offset := offset + generator.uniform(0, 2 * mean_interval)) < scenario.duration - 3:
        period_index, phase = divmod(offset, PERIOD)
        if len(set(pending)) <= len(variants) // 2:
            pending += generator.sample(variants, len(variants))
        for kind, variant in pending:
            loses_disk = kind in DISK_LOSS_KINDS
            site = sites[int(period_index) % len(sites)] if loses_disk else generator.choice(sites)
            limit = min((DISK_LOSS_TIME if loses_disk else PERIOD - QUIET_TIME) - phase, scenario.duration - offset)
            fault = _draw_fault(scenario, generator, kind, variant, site, offset)
            if fault is None or limit < 2:
                continue
            durations = [generator.uniform(1, 6), generator.uniform(6, 18), scenario.server_lost_timeout + 12]
            duration = generator.choices(durations, [4, 5, 1])[0]
            duration = LASTING_FAULT_DURATION if variant == "lasting-link" else duration
            fault.offset, fault.duration = offset, min(duration, limit)
            if not any(_has_conflict(fault, other) for other in schedule):
                schedule.append(fault)
                pending.remove((kind, variant))
                break
    return sorted(schedule, key=lambda fault: fault.offset)


def run_schedule(scenario, schedule, recorder, injector):
    """Return each fault with the offset at which its undo ended."""

    def sleep_until(offset):
        time.sleep(max(0, scenario.start + offset - time.time()))

    def run_fault(fault, predecessors):
        wait(predecessors)  # On a loaded machine an undo can be late.
        if fault.fault == "rollback":
            with recorder.record_operation("snapshot"):
                injector.snapshot_disks(fault)
        sleep_until(fault.offset)
        with recorder.record_operation("fault", **asdict(fault)) as result:
            injector.apply_fault(fault)
            result["applied_at"] = time.time()
            sleep_until(fault.offset + fault.duration)
            result["undone_at"] = time.time()
            injector.undo_fault(fault)
        return time.time() - scenario.start

    started = []
    with ThreadPoolExecutor(32) as executor:
        for fault in schedule:
            sleep_until(fault.offset - SNAPSHOT_AGE)
            predecessors = [future for other, future in started if _can_interfere(fault, other)]
            started.append((fault, executor.submit(run_fault, fault, predecessors)))
    return [(fault, future.result()) for fault, future in started if not future.exception()]


def run_periods(scenario, schedule, recorder, injector):
    """Postpone the period after late faults, which would otherwise use up the time for repairs between site losses."""
    delay = 0.0
    for index, faults in itertools.groupby(schedule, lambda fault: fault.offset // PERIOD):
        injector.postpone_load_end(delay)
        delayed_faults = [replace(fault, offset=fault.offset + delay) for fault in faults]
        for fault, end_offset in run_schedule(scenario, delayed_faults, recorder, injector):
            limit = DISK_LOSS_TIME if fault.fault in DISK_LOSS_KINDS else PERIOD - QUIET_TIME
            delay = max(delay, end_offset - index * PERIOD - limit)
