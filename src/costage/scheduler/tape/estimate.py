"""Estimates when each cartridge has been read: list scheduling on the drives, in the order of dispatch."""

import math
from collections.abc import Iterable, Mapping

from costage.model.config import TapeConfig
from costage.scheduler.tape.queue import CartridgeLoad, TapeQueue


class TapeEstimate:
    def __init__(self, now: float, config: TapeConfig, tape: TapeQueue) -> None:
        self._config, self._slowdown = config, tape.slowdown
        drives, queues = tape.get_drives(now), tape.list_queues()
        self._free_times = dict.fromkeys(drives, now) or {"": math.inf}
        self._reads = {cartridge: (mover, now) for mover, cartridge in drives.items() if cartridge}
        """By cartridge, its mover and the end of its reads."""
        for queue in sorted(queues, key=lambda queue: (queue.name not in self._reads, not queue.list_readers())):
            if queue.unread_movers:
                movers = [mover for mover in queue.list_readers() if mover in drives]
                self._reads[queue.name] = self._schedule_load(queue.name, queue.load, self._free_times, movers)

    def _schedule_load(
        self, cartridge: str, load: CartridgeLoad, free_times: dict[str, float], movers: Iterable[str] = ()
    ) -> tuple[str, float]:
        duration = self._slowdown * load.compute_duration(self._config)
        if cartridge in self._reads:
            mover, start = self._reads[cartridge]
        else:
            mover = min(movers or free_times, key=free_times.__getitem__)
            start, duration = free_times[mover], duration + self._slowdown * self._config.mount_time
        free_times[mover] += duration
        return mover, start + duration

    def add_loads(self, loads: Mapping[str, CartridgeLoad]) -> None:
        for cartridge, load in loads.items():
            self._reads[cartridge] = self._schedule_load(cartridge, load, self._free_times)

    def estimate_ends(
        self, queued_loads: Mapping[str, CartridgeLoad], new_loads: Mapping[str, CartridgeLoad], fraction: float = 1
    ) -> list[float]:
        """Return when `fraction` of each load would have been read."""
        free_times = self._free_times.copy()
        reads = [(self._reads[name], load) for name, load in queued_loads.items() if name in self._reads]
        reads += [(self._schedule_load(name, load, free_times), load) for name, load in new_loads.items()]
        return [end - (1 - fraction) * self._slowdown * load.compute_duration(self._config) for (_, end), load in reads]
