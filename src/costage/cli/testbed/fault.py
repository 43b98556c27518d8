"""`costage testbed fault KIND TARGET ...`"""

import math

import click

from costage.cli.testbed._options import FunctionT, add_directory_option, get_testbed
from costage.model.units import parse_duration, parse_rate, parse_size
from costage.testbed.corruption import Mode


@click.group("fault", subcommand_metavar="KIND TARGET...")
@add_directory_option
def command() -> None:
    """Inject a fault. The same command with --undo ends it.

    `costage testbed status` lists the process names. A PROCESS or SERVER may also be a host, given by its IP address.
    """


def _add_fault_options(function: FunctionT) -> FunctionT:
    return add_directory_option(click.option("--undo", is_flag=True, help="End the fault.")(function))


def _check_names(names: tuple[str, ...]) -> list[str]:
    """Check all process names first, so that a misspelled one changes nothing."""
    for name in names:
        get_testbed().faults.list_target_processes(name)
    return list(names)


_add_processes_argument = click.argument("names", metavar="PROCESS...", nargs=-1, required=True)


@command.command("kill")
@_add_processes_argument
@_add_fault_options
def kill_processes(names: tuple[str, ...], undo: bool) -> None:
    """Kill processes of any role. Undo restarts them."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.restart_process if undo else faults.kill_process)(name)


@command.command("pause")
@_add_processes_argument
@_add_fault_options
def pause_processes(names: tuple[str, ...], undo: bool) -> None:
    """Pause processes of any role."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.resume_process if undo else faults.pause_process)(name)


@command.command("erase")
@_add_processes_argument
@_add_fault_options
def erase_disks(names: tuple[str, ...], undo: bool) -> None:
    """Kill processes and empty their disks. Undo restarts them."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.restart_process if undo else faults.erase_disk)(name)


@command.command("snapshot")
@_add_processes_argument
@add_directory_option
def snapshot_disks(names: tuple[str, ...]) -> None:
    """Save the disks that `rollback` will restore."""
    for name in _check_names(names):
        get_testbed().faults.snapshot_disk(name)


@command.command("rollback")
@_add_processes_argument
@_add_fault_options
def roll_back_disks(names: tuple[str, ...], undo: bool) -> None:
    """Kill processes and restore their snapshots. Undo restarts them."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.restart_process if undo else faults.roll_back_disk)(name)


@command.command("full-disk")
@_add_processes_argument
@_add_fault_options
def fill_disks(names: tuple[str, ...], undo: bool) -> None:
    """Fail every file write of the processes."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.free_disk if undo else faults.fill_disk)(name)


@command.command("slow")
@click.argument("server")
@click.option("--fraction", default=0.2, show_default=True, help="The fraction of its rate that the server keeps.")
@_add_fault_options
def slow_server(server: str, fraction: float, undo: bool) -> None:
    """Lower the rate cap of a block server's host."""
    get_testbed().faults.slow_server(server, 1.0 if undo else fraction)


@command.command("slow-disk")
@_add_processes_argument
@click.option("--fraction", default=0.2, show_default=True, help="The fraction of its speed that it keeps; 0 stalls.")
@_add_fault_options
def slow_disks(names: tuple[str, ...], fraction: float, undo: bool) -> None:
    """Slow the seeks and transfers of modelled hard disks."""
    for name in _check_names(names):
        get_testbed().faults.slow_disk(name, 1.0 if undo else fraction)


@command.command("skew-clock")
@_add_processes_argument
@click.option("--by", "offset", default="2d", show_default=True, help="How far the clock is ahead.")
@click.option("--behind", is_flag=True, help="Set the clock back instead.")
@_add_fault_options
def skew_clocks(names: tuple[str, ...], offset: str, behind: bool, undo: bool) -> None:
    """Change the Unix time of services other than etcd."""
    for name in _check_names(names):
        get_testbed().faults.skew_clock(name, 0.0 if undo else parse_duration(offset) * (-1 if behind else 1))


@command.command("fail-disk")
@click.argument("names", metavar="SERVER...", nargs=-1, required=True)
@_add_fault_options
def fail_disks(names: tuple[str, ...], undo: bool) -> None:
    """Make modelled hard disks return EIO. Undo mounts them again and restarts their servers."""
    faults = get_testbed().faults
    for name in _check_names(names):
        (faults.recover_disk if undo else faults.fail_disk)(name)


@command.command("add-server")
@click.argument("site")
@click.option("--capacity", default="2GB", show_default=True)
@click.option("--rate", default="500MB/s", show_default=True)
@_add_fault_options
def add_server(site: str, capacity: str, rate: str, undo: bool) -> None:
    """Add a block server and print its name. Undo removes the site's last server."""
    testbed = get_testbed()
    if not undo:
        click.echo(testbed.faults.add_server(site, parse_size(capacity), parse_rate(rate)))
    elif servers := testbed.list_processes("blockserver", site):
        testbed.faults.remove_server(servers[-1].name)
    else:
        raise click.UsageError(f"no block server is at site {site!r}")


@command.command("corrupt-disk")
@click.argument("server")
@click.option("--mode", type=click.Choice(["flip", "swap", "truncate"]), default="flip", show_default=True)
@click.option("--pieces", "piece_count", type=click.IntRange(min=1), help="The number of pieces; by default all.")
@_add_fault_options
def corrupt_disk(server: str, mode: Mode, piece_count: int | None, undo: bool) -> None:
    """Damage a block server's pieces and print their paths."""
    if undo:
        get_testbed().faults.repair_disk(server)
    else:
        click.echo("\n".join(map(str, get_testbed().faults.corrupt_disk(server, mode, piece_count))))


@command.command("degrade")
@click.argument("sites", metavar="SITE SITE", nargs=2)
@click.option("--rate", help="Such as 20MB/s.")
@click.option("--round-trip", help="Such as 200ms.")
@click.option("--loss", type=click.FloatRange(0, 1), help="A probability, such as 0.01.")
@_add_fault_options
def degrade_link(
    sites: tuple[str, str], rate: str | None, round_trip: str | None, loss: float | None, undo: bool
) -> None:
    """Change the conditions of the link between two sites."""
    faults = get_testbed().faults
    if undo:
        faults.restore_link(*sites)
    elif (rate, round_trip, loss) == (None, None, None):
        raise click.UsageError("expected at least one of --rate, --round-trip and --loss")
    else:
        faults.degrade_link(
            *sites,
            rate=None if rate is None else parse_rate(rate),
            round_trip=None if round_trip is None else parse_duration(round_trip),
            loss=loss,
        )


@command.command("partition")
@click.argument("side", default="")
@click.argument("other_side", default="")
@click.option("--one-way", is_flag=True, help="Drop only the packets that SIDE sends.")
@_add_fault_options
def partition_network(side: str, other_side: str, one_way: bool, undo: bool) -> None:
    """Drop the packets between two sides.

    A side is a comma-separated list of sites, hosts or processes. OTHER_SIDE defaults to all other hosts. Without
    sides, --undo ends every partition.
    """
    sides = [text.replace(",", " ").split() for text in (side, other_side)]
    if not sides[0] and not undo:
        raise click.UsageError("Missing argument 'SIDE'.")
    faults = get_testbed().faults
    (faults.heal_network if undo else faults.partition_network)(*sides, one_way=one_way)


@command.command("destroy")
@click.argument("site")
@_add_fault_options
def destroy_site(site: str, undo: bool) -> None:
    """Kill everything at a site and erase its disks. Undo restarts its services."""
    faults = get_testbed().faults
    (faults.restore_site if undo else faults.destroy_site)(site)


@command.command("fail-drive")
@click.argument("drive")
@click.option("--stalled", is_flag=True, help="Block the drive's operations instead of failing them.")
@_add_fault_options
def fail_drive(drive: str, stalled: bool, undo: bool) -> None:
    """Fail a tape drive, such as drive-0."""
    if undo:
        get_testbed().faults.repair_drive(drive)
    else:
        get_testbed().faults.fail_drive(drive, stalled=stalled)


@command.command("corrupt-tape")
@click.argument("path")
@click.option("--reads", "read_count", type=click.IntRange(min=1), help="The number of corrupt reads; by default all.")
@_add_fault_options
def corrupt_tape(path: str, read_count: int | None, undo: bool) -> None:
    """Flip a bit in the tape reads of an archived file."""
    get_testbed().faults.corrupt_tape(path, 0 if undo else read_count or math.inf)
