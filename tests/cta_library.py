"""A model of CTA's mount policy for recalls (`Scheduler::sortAndGetTapesForMountInfo`)."""

import math
import time


class CtaLibrary:
    """A free drive mounts a cartridge once `min_size` bytes are queued for it, or its oldest request is `min_age` old.

    It reads the cartridge's queue in position order, and dismounts when that is empty. `files` are `TapeFile`s.
    """

    def __init__(self, files, drive_count=8, min_size=500e9, min_age=1200.0, mount_time=80.0, rate=400e6):
        self.files = {file.path: file for file in files}
        self.drive_count, self.min_size, self.min_age = drive_count, min_size, min_age
        self.mount_time, self.rate = mount_time, rate
        self.queues = {}
        """By cartridge, the request time of each path."""
        self.head_times = {}
        """By mounted cartridge, when its next read starts."""
        self.mounts, self.read_paths, self.now = [], [], time.monotonic()

    def request_file(self, path):
        self.queues.setdefault(self.files[path].cartridge, {}).setdefault(path, time.monotonic())

    def cancel_file(self, path):
        self.queues.get(self.files[path].cartridge, {}).pop(path, None)

    def _get_next_event(self, cartridge):
        files = [self.files[path] for path in self.queues[cartridge]]
        if not files:
            return self.now, cartridge, None
        if cartridge in self.head_times:
            file = min(files, key=lambda file: file.position)
            return self.head_times[cartridge] + file.size / self.rate, cartridge, file.path
        if len(self.head_times) >= self.drive_count:
            return math.inf, cartridge, None
        is_large = sum(file.size for file in files) >= self.min_size
        return self.now if is_large else min(self.queues[cartridge].values()) + self.min_age, cartridge, None

    def advance_time(self):
        """Return the paths that have reached the disk buffer since the previous call."""
        read_count, end_time = len(self.read_paths), time.monotonic()
        while self.queues and (event := min(map(self._get_next_event, self.queues)))[0] <= end_time:
            event_time, cartridge, path = event
            self.now = max(self.now, event_time)
            if path:
                del self.queues[cartridge][path]
                self.read_paths.append(path)
                self.head_times[cartridge] = self.now
            elif self.queues[cartridge]:
                self.mounts.append(cartridge)
                self.head_times[cartridge] = self.now + self.mount_time
            else:
                del self.queues[cartridge]
                self.head_times.pop(cartridge, None)
        self.now = end_time
        return self.read_paths[read_count:]
