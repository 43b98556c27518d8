"""The rows of the table of stalls. Each fault is a generator that yields while it holds."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from functools import partial

from costage.testbed import Testbed

Fault = Callable[[Testbed], contextlib.AbstractContextManager[object]]
SITES = ("archive", "east", "west")
DAY = 86400.0


def find_active_site(testbed: Testbed) -> str:
    def find_latest_epoch(site: str) -> int:
        _, is_found, rest = (testbed.directory / f"logs/broker-{site}.log").read_text().rpartition("active in epoch ")
        return int(rest.split()[0]) if is_found else 0

    return max(SITES, key=find_latest_epoch)


def _resolve_name(testbed: Testbed, template: str) -> str:
    """`{active}` is the active broker's site, and `{standby}` another one that has slots."""
    active_site = find_active_site(testbed)
    return template.format(active=active_site, standby=next(site for site in SITES[1:] if site != active_site))


@contextlib.contextmanager
def _hold_fault(
    inject: str, undo: str, template: str, arguments: tuple[float, ...], testbed: Testbed
) -> Iterator[None]:
    getattr(testbed.faults, inject)(name := _resolve_name(testbed, template), *arguments)
    try:
        yield
    finally:
        getattr(testbed.faults, undo)(name)


def slow_disk(template: str, fraction: float) -> Fault:
    return partial(_hold_fault, "slow_disk", "restore_disk_speed", template, (fraction,))


def kill_process(template: str) -> Fault:
    return partial(_hold_fault, "kill_process", "restart_process", template, ())


def skew_clock(template: str, offset: float) -> Fault:
    return partial(_hold_fault, "skew_clock", "restore_clock", template, (offset,))


def isolate_site(template: str) -> Fault:
    return partial(_hold_fault, "partition_network", "heal_network", template, ())


@contextlib.contextmanager
def degrade_links(links: list[tuple[str, str]], testbed: Testbed, **conditions: float) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for link in links:
            testbed.faults.degrade_link(*link, **conditions)
            stack.callback(testbed.faults.restore_link, *link)
        yield


@contextlib.contextmanager
def cut_link(link: tuple[str, str], testbed: Testbed) -> Iterator[None]:
    testbed.faults.partition_network(*link)
    try:
        yield
    finally:
        testbed.faults.heal_network()


@contextlib.contextmanager
def combine_faults(faults: list[Fault], testbed: Testbed) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault(testbed))
        yield


@contextlib.contextmanager
def repeat_fault(fault: Fault, duration: float, period: float, testbed: Testbed) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat() -> None:
        while not is_stopped.is_set():
            with fault(testbed):
                is_stopped.wait(duration)
            is_stopped.wait(period - duration)

    (thread := threading.Thread(target=repeat)).start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def _add_dead_host(fault: Fault) -> Fault:
    return partial(combine_faults, [kill_process("server-east-0"), kill_process("server-east-1"), fault])


_LINK, _ALL_LINKS = ("archive", "east"), [("archive", "east"), ("archive", "west"), ("east", "west")]
FAULTS: dict[str, Fault] = {
    "none": partial(combine_faults, []),
    "etcd-follower-2%": slow_disk("etcd-{standby}", 0.02),
    "etcd-leader-10%": slow_disk("etcd-{active}", 0.1),
    "etcd-leader-5%": slow_disk("etcd-{active}", 0.05),
    "etcd-leader-2%": slow_disk("etcd-{active}", 0.02),
    "etcd-leader-stalls-3s-in-7": partial(repeat_fault, slow_disk("etcd-{active}", 0), 3, 7),
    "etcd-leader-dead": kill_process("etcd-{active}"),
    "etcd-dead+leader-3%": partial(combine_faults, [kill_process("etcd-{standby}"), slow_disk("etcd-{active}", 0.03)]),
    "agent-2%": slow_disk("agent-east", 0.02),
    "agent-stalled": slow_disk("agent-east", 0),
    "agent-dead": kill_process("agent-east"),
    "broker-stalled": slow_disk("broker-{active}", 0),
    "broker-dead": kill_process("broker-{active}"),
    "mover-1%": slow_disk("mover-0", 0.01),
    "mover-stalled": slow_disk("mover-0", 0),
    "mover-dead": kill_process("mover-0"),
    "host-stalled": partial(combine_faults, [slow_disk("server-east-0", 0), slow_disk("server-east-1", 0)]),
    "host-dead+disk-1%": _add_dead_host(slow_disk("server-east-4", 0.01)),
    "host-dead+disk-stalled": _add_dead_host(slow_disk("server-east-4", 0)),
    "host-dead+disk-dead": _add_dead_host(kill_process("server-east-4")),
    "loss-1%": partial(degrade_links, _ALL_LINKS, loss=0.01),
    "loss-5%": partial(degrade_links, _ALL_LINKS, loss=0.05),
    "link-100kB/s": partial(degrade_links, [_LINK], rate=1e5),
    "link-down-3s-in-5": partial(repeat_fault, partial(cut_link, _LINK), 3, 5),
    "link-dead": partial(cut_link, _LINK),
    "site-cut-3s-in-5": partial(repeat_fault, isolate_site("west"), 3, 5),
    "broker-clock+2d": skew_clock("broker-{active}", 2 * DAY),
}
