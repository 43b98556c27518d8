"""Resolves the names of processes, hosts and sites that operators give."""

from collections.abc import Sequence

from costage.model.config import ProcessConfig, ServerConfig, split_address


def resolve_targets(processes: Sequence[ProcessConfig], targets: Sequence[str]) -> tuple[str, ...]:
    """Return the names of those `processes` that `targets` select.

    A target that selects none is kept: the broker may know a server that has left the configuration.
    """
    names: list[str] = []
    for target in targets:
        machines = {_get_machine(each) for each in processes if isinstance(each, ServerConfig) and each.host == target}
        names += [
            process.name
            for process in processes
            if target in (process.name, process.site, _get_machine(process))
            or (process.host == target if isinstance(process, ServerConfig) else _get_machine(process) in machines)
        ] or [target]
    return tuple(dict.fromkeys(names))


def _get_machine(process: ProcessConfig) -> str:
    return split_address(process.address)[0]
