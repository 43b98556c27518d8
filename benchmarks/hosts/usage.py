"""Samples a host's processors, memory and network each second, and sums the samples up by groups of hosts."""

import itertools
import re
import statistics
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

USAGE_NAME = "usage.jsonl"
_PROGRAM_PATTERNS = {
    "mount": re.compile(r"costage mount"),
    "pilot": re.compile(r"costage\.worker"),
    "task": re.compile(r"goodput\.worker|width/worker"),
    "disk model": re.compile(r"hard_disk_model"),
    "sampler": re.compile(r"hosts sample|goodput serve"),
}
_SERVICE_PATTERN = re.compile(r"(?:^|--name )(server|mover|agent|broker)-")
_PEAK_SAMPLE_COUNT = 5
_MIN_CORE_COUNT = 0.02


class UsageSample(msgspec.Struct, frozen=True):
    """All fields but `used_memory_size` are cumulative."""

    group: str
    time: float
    total_time: float
    idle_time: float
    stolen_time: float
    received_size: int
    sent_size: int
    used_memory_size: int
    cpu_times: dict[str, float]
    """By program. A process's time after its last sample is missing."""


def _classify_process(process: psutil.Process) -> str:
    if not (arguments := process.cmdline()):
        return "kernel"
    command = " ".join([process.name(), *arguments])
    if match := _SERVICE_PATTERN.search(command):
        return match[1]
    return next((name for name, pattern in _PROGRAM_PATTERNS.items() if pattern.search(command)), process.name())


def write_samples(group: str, log_directory: Path) -> None:
    """Append a sample each second, for ever."""
    programs: dict[tuple[psutil.Process, str], str] = {}
    last_times: dict[psutil.Process, float] = {}
    cpu_times: dict[str, float] = defaultdict(float)
    log_directory.mkdir(parents=True, exist_ok=True)
    with (log_directory / USAGE_NAME).open("ab", buffering=0) as output:
        while True:
            for process in psutil.process_iter():
                with suppress(psutil.Error), process.oneshot():
                    if (key := (process, process.name())) not in programs:
                        programs[key] = _classify_process(process)
                    cpu_time = sum(process.cpu_times()[:2])
                    cpu_times[programs[key]] += cpu_time - last_times.get(process, 0)
                    last_times[process] = cpu_time
            cpu, memory = psutil.cpu_times(), psutil.virtual_memory()
            interfaces = [counters for name, counters in psutil.net_io_counters(pernic=True).items() if name != "lo"]
            sample = UsageSample(
                group,
                time.time(),
                sum(cpu) - cpu.guest - cpu.guest_nice,
                cpu.idle + cpu.iowait,
                cpu.steal,
                max((counters.bytes_recv for counters in interfaces), default=0),
                max((counters.bytes_sent for counters in interfaces), default=0),
                memory.total - memory.available,
                {name: round(value, 2) for name, value in cpu_times.items() if value > 0.1},
            )
            output.write(msgspec.json.encode(sample) + b"\n")
            time.sleep(1 - time.time() % 1)


def _compute_rates(first: UsageSample, last: UsageSample) -> dict[str, float]:
    duration, total_time = last.time - first.time, last.total_time - first.total_time
    return {
        "Busy %": 100 * (1 - (last.idle_time - first.idle_time) / total_time),
        "Stolen %": 100 * (last.stolen_time - first.stolen_time) / total_time,
        "MB/s in": (last.received_size - first.received_size) / duration / 1e6,
        "MB/s out": (last.sent_size - first.sent_size) / duration / 1e6,
    }


def _compute_core_counts(first: UsageSample, last: UsageSample) -> Counter[str]:
    duration = last.time - first.time
    return Counter({name: (value - first.cpu_times.get(name, 0)) / duration for name, value in last.cpu_times.items()})


def _format_group(group: str, series: list[list[UsageSample]]) -> str:
    intervals = [pair for samples in series for pair in zip(samples, samples[_PEAK_SAMPLE_COUNT:], strict=False)]
    means = [_compute_rates(samples[0], samples[-1]) for samples in series]
    peaks = list(itertools.starmap(_compute_rates, intervals))
    cells = [
        f"{statistics.fmean(rates[name] for rates in means):.0f} ({max(rates[name] for rates in peaks):.0f})"
        for name in means[0]
    ]
    cells.append(f"{max(sample.used_memory_size for samples in series for sample in samples) / 1e9:.1f}")
    core_counts = sum((_compute_core_counts(samples[0], samples[-1]) for samples in series), Counter[str]())
    peak_counts = list(itertools.starmap(_compute_core_counts, intervals))
    programs = [
        f"{name} {count / len(series):.2f} ({max(counts[name] for counts in peak_counts):.2f})"
        for name, count in core_counts.most_common()
        if count / len(series) >= _MIN_CORE_COUNT
    ]
    return f"| {' | '.join([f'{len(series)} {group}', *cells, ', '.join(programs)])} |"


def format_usage(directory: Path, start_time: float, end_time: float) -> str:
    """Return a table of each group's mean host, with the peak of any one host over 5 s in parentheses."""
    groups, decoder = defaultdict(list), msgspec.json.Decoder(UsageSample)
    for path in directory.rglob(USAGE_NAME):
        samples = decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
        if len(samples := [each for each in samples if start_time <= each.time <= end_time]) > _PEAK_SAMPLE_COUNT:
            groups[samples[0].group].append(samples)
    lines = ["| Hosts | Busy % | Stolen % | MB/s in | MB/s out | Peak GB | Cores by program |", "| --- " * 7 + "|"]
    return "\n".join(lines + [_format_group(group, series) for group, series in sorted(groups.items())])
