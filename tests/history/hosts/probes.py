"""Observes power losses and partitions, which the hosts' infrastructure injects, so that they enter the fault log."""

import socket
import time
from contextlib import suppress

from tests.history.fault_schedule import Fault

PROBE_PORT = 7999
PROBE_INTERVAL = 0.05
MIN_SILENCE = 1.0


def run_probes(scenario, host, recorder, heartbeat_path):
    """Touch `heartbeat_path`, send datagrams to all other hosts, and record each gap in theirs."""
    peers = set(map(scenario.get_host, scenario.processes)) - {host}
    addresses = [(socket.gethostbyname(peer), PROBE_PORT) for peer in peers]
    receive_times = {}
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as probe_socket:
        probe_socket.bind((host, PROBE_PORT))
        while True:
            heartbeat_path.touch()
            for address in addresses:
                with suppress(OSError):
                    probe_socket.sendto(host.encode(), address)
            with suppress(BlockingIOError):
                while source := probe_socket.recv(256).decode():
                    now = time.time()
                    if now - receive_times.get(source, now) > MIN_SILENCE:
                        recorder.record_event("silence", start=receive_times[source], source=source, destination=host)
                    receive_times[source] = now
            time.sleep(PROBE_INTERVAL)


def record_power_loss(scenario, host, recorder, last_heartbeat):
    fault = Fault("power-loss", [host], scenario.list_host_processes(host))
    recorder.record_event("fault", start=last_heartbeat, applied_at=last_heartbeat + PROBE_INTERVAL, **vars(fault))


def record_partitions(history, recorder):
    """Merge the simultaneous silences of hosts that had power into one partition. Partitions must not overlap."""
    groups = []
    for silence in history.list_events("silence"):
        power_losses = history.list_faults(silence.start, silence.end, ("power-loss",))
        if any(silence.source in fault.arguments for fault in power_losses):
            continue
        if groups and silence.start < groups[-1][0].end:
            groups[-1].append(silence)
        else:
            groups.append([silence])
    for group in groups:
        side = sorted({each.source for each in group if each.destination == group[0].destination})
        other_side = sorted({each.destination for each in group if each.source == group[0].source})
        flags = [] if any(each.source in other_side for each in group) else ["--one-way"]
        processes = [history.scenario.list_host_processes(*hosts) for hosts in (side, other_side)]
        recorder.record_event(
            "fault",
            **vars(Fault("partition", [",".join(side), ",".join(other_side), *flags], *processes)),
            start=group[0].start,
            applied_at=max(each.start for each in group) + MIN_SILENCE / 2,
            undone_at=min(each.end for each in group) - MIN_SILENCE / 2,
            end=max(each.end for each in group),
        )
