"""Break each promise on purpose in a running testbed, and require that the history checker reports it."""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tests.history.checks import find_violations
from tests.history.fault_schedule import LASTING_FAULT_DURATION, Fault, plan_hidden_rollback
from tests.history.testbed_run import run_on_testbed

DURATION = 28


def corrupt_disks(scenario):
    servers = [scenario.list_processes("blockserver", site)[0] for site in scenario.slots]
    return [Fault("corrupt-disk", [name, "--mode=flip"], [name], offset=10, duration=18) for name in servers]


def stall_storage(scenario):
    """Brokers and agents are paused too, so that only the client library can notice."""
    names = [name for role in ("broker", "agent", "blockserver") for name in scenario.list_processes(role)]
    return [Fault("pause", names, names, offset=12, duration=12)]


def restart_movers(scenario):
    """While the movers reach no block server, recalled files stay in the spools."""
    servers, movers = scenario.list_processes("blockserver"), scenario.list_processes("mover")
    return [
        Fault("partition", [",".join(movers), ",".join(servers)], movers, servers, offset=0, duration=16),
        Fault("kill", movers, movers, offset=10, duration=1),
    ]


def pause_agents(scenario):
    names = scenario.list_processes("agent")
    return [Fault("pause", [name], [name], offset=6 + 5 * index, duration=12) for index, name in enumerate(names)]


def isolate_site(scenario):
    """It starts just before a write at east that writes at the other sites follow."""
    names = scenario.list_processes(site="east")
    other_names = [name for name in scenario.processes if name not in names]
    return [Fault("partition", ["east"], names, other_names, offset=13, duration=10)]


def isolate_agents(scenario):
    """Each agent in turn loses etcd and the brokers while it has a read lease, and its clients still reach it."""
    others = [*scenario.list_processes("etcd"), *scenario.list_processes("broker")]
    return [
        Fault("partition", [name, ",".join(others)], [name], others, offset=6 + 5 * index, duration=2)
        for index, name in enumerate(2 * scenario.list_processes("agent"))
    ]


def cut_link(scenario):
    sites = ["east", "west"]
    sides = [scenario.list_processes(site=site) for site in sites]
    return [Fault("partition", sites, *sides, offset=1, duration=LASTING_FAULT_DURATION)]


EXPERIMENTS = {
    "integrity": (corrupt_disks, "wrong_data"),
    "durability": (lambda scenario: [], "too_few_copies"),
    "reservations": (stall_storage, "starved_without_notice"),
    "one-recall": (restart_movers, "repeated_recall"),
    "availability": (stall_storage, "failed_read"),
    "late-requests": (pause_agents, "missing_output"),
    "abandoned-writers": (isolate_site, "late_change"),
    "failed-disks": (lambda scenario: [], "not_rebuilt"),
    "site-rollback": (lambda scenario: plan_hidden_rollback(scenario, ["east", "west", "archive"], 2), "stale_output"),
    "restores": (lambda scenario: [], "missing_output"),
    "cut-links": (cut_link, "delayed_read"),
    "read-leases": (isolate_agents, "stale_output"),
    "appends": (lambda scenario: [], "lost_append"),
    "job-results": (lambda scenario: [], "wrong_result"),
}
"""The faults that expose each defect, and the rule that must report it."""
DEFAULT_SETTINGS = {"seed": 1, "duration": DURATION, "interfaces": ["python"], "think_time": 0.5, "should_audit": False}
SETTINGS = {
    "abandoned-writers": {"interfaces": ["https", "python"]},
    "failed-disks": {"duration": 5, "should_audit": True, "final_fault_names": ["ENOSPC"]},
    "read-leases": {"duration": 36, "think_time": 0.05},
    "site-rollback": {"duration": 42},
    "restores": {"duration": 12, "should_audit": True, "final_fault_names": ["restore"]},
}


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.history.defects", description=__doc__)
    parser.add_argument("--promises", nargs="+", choices=EXPERIMENTS, default=list(EXPERIMENTS))
    parser.add_argument("--control", action="store_true", help="run the same faults without the defects")
    parser.add_argument("--directory", type=Path, help="a new directory for the histories")
    options = parser.parse_args()
    directory = (options.directory or Path(tempfile.mkdtemp(prefix="costage-defects-"))).resolve()
    exit_status = 0
    for promise in options.promises:
        create_schedule, expected_rule = EXPERIMENTS[promise]
        patch_names = [] if options.control else [promise]
        settings = DEFAULT_SETTINGS | SETTINGS.get(promise, {})
        history = run_on_testbed(directory / promise, create_schedule, patch_names, **settings)
        counts = Counter(violation.rule for _, violation in find_violations(history))
        is_expected = not counts if options.control else expected_rule in counts
        print(f"{promise}: {'as expected' if is_expected else 'UNEXPECTED'}, violations {dict(counts)}", flush=True)
        exit_status |= not is_expected
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
