"""How a job's files and workers are divided among its processes."""

import heapq
import re
from collections.abc import Sequence

_NAMES = "files|file|file_list|urls|url|url_list|index"
# `${file}` is a shell variable, and `{{file}}` stands for the text `{file}`.
PLACEHOLDER = re.compile(rf"(?<!\$)\{{(?:(?P<escaped>\{{(?:{_NAMES})\}})|(?P<name>{_NAMES}))\}}")


def list_placeholders(command: Sequence[str]) -> list[str]:
    return [name for argument in command for _, name in PLACEHOLDER.findall(argument) if name]


def list_placeholder_forms(command: Sequence[str]) -> set[str]:
    """Return the names of the placeholders, with `files` for `urls`, and so on."""
    return {name.replace("url", "file") for name in list_placeholders(command)}


def count_file_arguments(command: Sequence[str]) -> int:
    """Return how many arguments expand to one for each file."""
    return command.count("{files}") + command.count("{urls}")


def needs_xroot_server(command: Sequence[str]) -> bool:
    return any(name.startswith("url") for name in list_placeholders(command))


def needs_mount(command: Sequence[str]) -> bool:
    """Return whether `command` has a placeholder that expands to mounted paths."""
    return any(name.startswith("file") for name in list_placeholders(command))


def split_workers(worker_count: int, process_count: int) -> list[int]:
    """Return the number of workers that each process runs as threads."""
    quotient, remainder = divmod(worker_count, process_count)
    return [quotient + (index < remainder) for index in range(process_count)]


def split_shares(sizes: Sequence[int], thread_counts: Sequence[int]) -> list[list[int]]:
    """Return each process's indices into `sizes`, ascending, with bytes in proportion to its thread count.

    The largest file goes first, to the least loaded process, so shares of equal weight differ by at most one file.
    """
    shares: list[list[int]] = [[] for _ in thread_counts]
    # The file count breaks ties, so that empty files are spread too.
    loads = [(0.0, 0, process_index) for process_index in range(len(thread_counts))]
    for file_index in sorted(range(len(sizes)), key=lambda index: -sizes[index]):
        load, file_count, process_index = loads[0]
        shares[process_index].append(file_index)
        load += sizes[file_index] / thread_counts[process_index]
        heapq.heapreplace(loads, (load, file_count + 1, process_index))
    return [sorted(share) for share in shares]
