"""A model of a tape system that accepts writes, on which the real `execute_order` runs."""

from costage.model.errors import UnavailableError
from costage.model.tape_writes import StoredFile
from costage.mover.tape_writer import execute_order
from costage.protocol.block.frames import PieceKey
from costage.tape.drive import FileUnavailableError
from tests.simulation.simulator.invariants import InvariantError


class TapeSystem:
    def __init__(self, cluster):
        self._cluster = cluster
        self.files = {}
        """By path: the size, the checksum, and the time from which the file is on tape."""
        self.upload_paths = []
        self.buffer_time = self.error_rate = self.corruption_rate = 0.0
        self._has_source = False

    async def execute_order(self, mover, order):
        cluster, file = self._cluster, order.file
        if order.sources and file.path not in self.files:
            await mover.sleep(cluster.config.tape.mount_time + file.size / cluster.config.tape.drive_rate)
        self._has_source = any(
            cluster.copies.is_stored(
                source.site,
                PieceKey(file.content_id, source.generation),
                lambda server: cluster.network.can_call(mover, server),
            )
            for source in order.sources or ()
        )
        return execute_order(self, mover.name, order, ())

    def check_publication(self, segment):
        cluster = self._cluster
        for file in cluster.catalog.get_files(segment.file_ids):
            size, checksum, written_at = self.files.get(file.path, (None, None, 0.0))
            if (size, checksum) != (file.size, file.checksum) or (size and written_at > cluster.kernel.now):
                raise InvariantError("unsafe publication", f"tape lacks {file}")
            cluster.reads.files[file.path] = file

    def _draw_error(self):
        if self._cluster.kernel.random.random() < self.error_rate:
            raise FileUnavailableError("the tape system does not answer")

    def translate_path(self, path):
        return path

    def stat_file(self, path, algorithm):
        self._draw_error()
        if path not in self.files:
            return None
        size, checksum, written_at = self.files[path]
        return StoredFile(size, checksum, written_at <= self._cluster.kernel.now, "written")

    def upload_file(self, file, path, chunks):
        kernel = self._cluster.kernel
        self.files[path] = 0, "adler32:00000001", kernel.now
        self._draw_error()
        if not self._has_source:
            raise UnavailableError("no replica delivers")
        self.upload_paths.append(file.path)
        is_corrupt = kernel.random.random() < self.corruption_rate
        self.files[path] = file.size, "adler32:corrupt" if is_corrupt else file.checksum, kernel.now + self.buffer_time

    def rename_file(self, path, new_path):
        self._draw_error()
        if new_path in self.files:
            raise InvariantError("overwritten tape file", new_path)
        self.files[new_path] = self.files.pop(path)
        self._draw_error()

    def remove_file(self, path):
        self._draw_error()
        if "/.costage-" not in path:
            raise InvariantError("removed tape file", path)
        self.files.pop(path, None)
