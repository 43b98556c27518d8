"""Run random faults under load on a testbed, and check the recorded history against each promise."""

import argparse
import sys
import tempfile
from pathlib import Path

from costage.model.units import parse_size
from tests.history.checks.history import History
from tests.history.fault_schedule import ADMIN_OPERATIONS, SLOW_VARIANTS, VARIANTS, build_schedule
from tests.history.final_faults import FINAL_FAULTS
from tests.history.interfaces import ALL_INTERFACES, INTERFACES
from tests.history.report import print_report
from tests.history.scenario import DEFAULT_FILE_SIZE
from tests.history.testbed_run import run_on_testbed


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.history", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="seconds of load and faults")
    parser.add_argument("--fault-interval", type=float, default=5, help="mean seconds between the starts of faults")
    parser.add_argument("--think-time", type=float, default=1, help="mean seconds between a thread's operations")
    kinds = sorted({kind for kind, _ in VARIANTS + SLOW_VARIANTS})
    parser.add_argument("--faults", nargs="*", choices=kinds, help="default: all")
    parser.add_argument("--slow-parts", action="store_true", help="add slow and stalled disks and links; needs root")
    parser.add_argument(
        "--final-faults", nargs="*", choices=FINAL_FAULTS, default=["restore", "EIO"], help="after the recovery"
    )
    parser.add_argument("--admin-operations", nargs="*", choices=ADMIN_OPERATIONS, default=[], help="during the load")
    parser.add_argument("--disks-per-host", type=int, default=1, help="from 3, stripes have two parity blocks")
    parser.add_argument("--file-size", type=parse_size, default=DEFAULT_FILE_SIZE, help="of the largest archive file")
    parser.add_argument("--interfaces", nargs="+", choices=ALL_INTERFACES, default=list(INTERFACES))
    parser.add_argument("--archive-outputs", action="store_true", help="also move outputs to tape")
    parser.add_argument(
        "--low-thresholds",
        action="store_true",
        help="checkpoint and archive the control state every few seconds, and verify blocks as fast readers do",
    )
    parser.add_argument("--directory", type=Path, help="a new directory for the history and the logs")
    parser.add_argument("--check", type=Path, metavar="HISTORY_DIRECTORY", help="only check a recorded history")
    options = parser.parse_args()
    if options.check:
        return print_report(History.load(options.check))
    directory = (options.directory or Path(tempfile.mkdtemp(prefix="costage-history-"))).resolve()
    print(f"Recording in {directory / 'history'}", flush=True)
    variants = VARIANTS + SLOW_VARIANTS * options.slow_parts
    history = run_on_testbed(
        directory,
        lambda scenario: build_schedule(
            scenario, options.fault_interval, options.faults, options.admin_operations, variants
        ),
        ["checkpoints", "segments", "file-pages", "fast-readers"] if options.low_thresholds else [],
        final_fault_names=options.final_faults,
        disks_per_host=options.disks_per_host,
        has_hard_disks=options.slow_parts,
        file_size=options.file_size,
        archives_outputs=options.archive_outputs,
        seed=options.seed,
        duration=options.duration,
        interfaces=sorted({"python", *options.interfaces}),
        think_time=options.think_time,
    )
    return print_report(history)


if __name__ == "__main__":
    sys.exit(main())
