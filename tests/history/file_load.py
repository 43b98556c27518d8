"""A client's operations on archive files and outputs. Each public method performs one random step."""

import functools
import itertools
import tempfile
import time
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path

import costage
from costage.client.write.batches import upload_small_files
from costage.client.write.output import upload_file
from tests.history.content import BLOCK_SIZE, HEADER_SIZE, compute_digest, generate_content, get_size
from tests.history.interfaces import ALL_INTERFACES, AbortedWriteError
from tests.history.record import load_events
from tests.history.scenario import (
    APPEND_DIRECTORY,
    ARCHIVED_DIRECTORY,
    BULK_INTERVAL,
    EDGE_SIZES,
    LARGE_DATASET,
    OUTPUT_DIRECTORY,
)

SHARED_DIRECTORY = f"{OUTPUT_DIRECTORY}/shared"
SHARED_PATHS = [f"{SHARED_DIRECTORY}/output{index}" for index in range(8)]
"""Clients at all sites replace, remove and read these outputs."""
MAX_KEPT_COUNT = 300
MAX_KEPT_SIZE = 30e6
EXCLUSIVE_INTERVAL = 5.0
BATCH_INTERVAL = 4.0
BATCH_COUNT = 4
ARCHIVE_INTERVAL = 15.0
COPY_INTERVAL = 2.0
APPEND_INTERVAL = 30.0
MAX_REUSED_COUNT = 60
WRITER_TIMEOUT = 2.0
WRITER_INTERVAL = 2.5
DIRECTORY_READ_INTERVAL = 5.0
DIRECTORY_INTERFACES = ("command", "fsspec", "mount")
COPY_INTERFACES = (*DIRECTORY_INTERFACES, "https")
FILE_INTERFACES = ("python", "fsspec", "mount", "https")
INTERFACE_WEIGHTS = {"python": 6, "fsspec": 3, "mount": 3, "https": 3, "command": 1, "xroot": 3}
INCOMPLETE_INTERFACES = INTERFACE_WEIGHTS.keys() - {"xroot"}
"""They can read incomplete outputs."""


def choose_ranges(generator, size):
    """Return unsorted ranges that may overlap, and may cross a block boundary or the end of the file."""
    ranges = []
    for _ in range(generator.choice([1, 1, 3, 12])):
        boundary = generator.choice([size, generator.randrange(size // BLOCK_SIZE + 1) * BLOCK_SIZE])
        offset = generator.choice([generator.randint(0, size), max(0, boundary - generator.choice([0, 1, 5000]))])
        ranges.append((offset, int(2 ** generator.uniform(0, 21))))
    return ranges


def choose_output_size(generator):
    sizes = [generator.randint(HEADER_SIZE, 50_000), generator.randint(50_000, 3_500_000), generator.choice(EDGE_SIZES)]
    return generator.choices(sizes, [85, 10, 5])[0]


class FileLoad:
    def __init__(self, scenario, site, recorder, interfaces):
        self._scenario = scenario
        self._recorder = recorder
        self._interfaces = interfaces
        self._client = costage.Client()
        self._directory = f"{OUTPUT_DIRECTORY}/{site}"
        self._version_numbers = itertools.count()
        self._kept_paths = deque()
        self._reused_paths = deque()
        self._archived_paths = []
        self._site_index = list(scenario.slots).index(site)
        self._get_default_interface = functools.cache(lambda name: ALL_INTERFACES[name]())

    def _choose_interface(self, generator, candidates=INTERFACE_WEIGHTS):
        names = [name for name in self._interfaces if name in candidates]
        return generator.choices(names, [INTERFACE_WEIGHTS[name] for name in names])[0]

    def _create_version(self, generator):
        return f"{self._recorder.process}.{next(self._version_numbers)}-{choose_output_size(generator)}"

    def _create_small_version(self, generator):
        return f"{self._recorder.process}.{next(self._version_numbers)}-{generator.randint(HEADER_SIZE, 5000)}"

    def read_file(self, path, interface="python"):
        with self._recorder.record_operation("read", path=path, interface=interface) as result:
            result["digests"] = [compute_digest(self._interfaces[interface].read_file(path))]

    def list_outputs(self, directory, interface="python"):
        """Only the interface `python` lists subdirectories."""
        with self._recorder.record_operation("list", path=directory, interface=interface) as result:
            result["entries"] = {}
            with suppress(FileNotFoundError):
                result["entries"] = self._interfaces[interface].list_files(directory)
        return list(result.entries)

    def _stat_output(self, path, interface):
        with self._recorder.record_operation("stat", path=path, interface=interface) as result:
            result["metadata"], result["is_complete"] = self._interfaces[interface].stat_file(path)

    def _write_output(self, path, version, interface, is_exclusive=False):
        data, fields = generate_content(version), {"interface": interface, "is_exclusive": is_exclusive}
        with self._recorder.record_operation("write", path=path, version=version, **fields) as result:
            self._interfaces[interface].write_file(path, data, is_exclusive)
        return result.error is None

    def _remove_output(self, path, interface):
        with self._recorder.record_operation("remove", path=path, interface=interface):
            self._interfaces[interface].remove_file(path)

    def _rename_output(self, path, version, interface, **fields):
        new_path = f"{self._directory}/renamed.{version}"
        with self._recorder.record_operation(
            "rename", path=new_path, old_path=path, version=version, interface=interface, **fields
        ):
            self._interfaces[interface].rename_file(path, new_path)
        return new_path

    def create_exclusive_output(self, generator):
        """All sites try to create the same name at the same moment."""
        time.sleep(-time.time() % EXCLUSIVE_INTERVAL)
        path = f"{OUTPUT_DIRECTORY}/exclusive/{round(time.time() / EXCLUSIVE_INTERVAL)}"
        version = self._create_small_version(generator)
        self._write_output(path, version, self._choose_interface(generator), is_exclusive=True)

    def append_line(self, generator):
        """All sites append to the same name, which changes at `APPEND_INTERVAL`."""
        path, line = f"{APPEND_DIRECTORY}/{int(time.time() / APPEND_INTERVAL)}", self._create_small_version(generator)
        interface = self._choose_interface(generator, ("python", "fsspec", "mount"))
        operation = self._recorder.record_operation("append", path=path, line=line, interface=interface)
        with operation, self._interfaces[interface].open_file(path, "ab") as file:
            file.write(f"{line}\n".encode())
        with self._recorder.record_operation("read_lines", path=path) as result:
            result["lines"] = []
            with suppress(FileNotFoundError):
                result["lines"] = self._interfaces["python"].read_file(path).decode().splitlines()

    def reuse_missing_name(self, generator):
        """Save a name whose removal or rename was refused. A late copy of that request would now succeed."""
        version, interface = self._create_small_version(generator), self._choose_interface(generator, FILE_INTERFACES)
        path = f"{self._directory}/reused.{version}"
        if generator.random() < 0.5:
            self._remove_output(path, interface)
        else:
            self._rename_output(path, version, interface, is_missing=True)
        self._write_output(path, version, "python")
        self._reused_paths.append(path)
        if len(self._reused_paths) > MAX_REUSED_COUNT:
            self.read_file(path := self._reused_paths.popleft())
            self._remove_output(path, "python")

    def write_with_timeout(self, interface, generator):
        """The sites write one name in turn, so that a writer that gives up is followed by an acknowledged one."""
        site_count = len(self._scenario.slots)
        for round_number in itertools.count():
            turn = round_number * site_count + (round_number + self._site_index) % site_count
            if (delay := self._scenario.start + turn * WRITER_INTERVAL - time.time()) > 0:
                break
        time.sleep(delay)
        path, version = f"{OUTPUT_DIRECTORY}/turns/{interface}.{round_number}", self._create_small_version(generator)
        with self._recorder.record_operation("write", path=path, version=version, interface=interface):
            self._interfaces[interface].write_with_timeout(path, generate_content(version), WRITER_TIMEOUT)

    def _abort_output(self, path, version, synced_version):
        """Return whether the fsync of `synced_version` was acknowledged."""
        is_synced = False
        operation = self._recorder.record_operation("abort", path=path, version=version)
        with operation, suppress(AbortedWriteError), self._client.open(path, "wb") as file:
            if synced_version:
                file.write(generate_content(synced_version))
                with self._recorder.record_operation("write", path=path, version=synced_version, is_partial=True):
                    file.fsync()
                    is_synced = True
                file.seek(0)
            file.write(generate_content(version))
            file.truncate()
            file.flush()
            raise AbortedWriteError
        return is_synced

    def copy_output(self, generator):
        """Copy and rename a complete or an incomplete output, which must keep its state."""
        time.sleep(COPY_INTERVAL)
        version, is_partial = self._create_version(generator), generator.random() < 0.5
        path, copy_path = (f"{self._directory}/{prefix}.{version}" for prefix in ("source", "copy"))
        if is_partial:
            is_saved = self._abort_output(path, self._create_version(generator), version)
        else:
            is_saved = self._write_output(path, version, self._choose_interface(generator))
        if not is_saved:
            return
        if is_partial:
            interface = self._choose_interface(generator)
            with self._recorder.record_operation("read_incomplete", path=path, interface=interface):
                self._get_default_interface(interface).read_file(path)
        interface = self._choose_interface(generator, COPY_INTERFACES)
        fields = {"path": copy_path, "version": version, "interface": interface, "is_partial": is_partial}
        with self._recorder.record_operation("write", source=path, **fields) as result:
            self._interfaces[interface].copy_file(path, copy_path)
        self._remove_output(path, self._choose_interface(generator))
        self._stat_output(copy_path, self._choose_interface(generator))
        if result.error is None:
            interface = self._choose_interface(generator, FILE_INTERFACES)
            path = self._rename_output(copy_path, version, interface, is_partial=is_partial)
            self._stat_output(path, self._choose_interface(generator))
            self.read_file(path, self._choose_interface(generator, INCOMPLETE_INTERFACES))
            self._remove_output(path, self._choose_interface(generator))

    def read_archive(self, generator):
        path = generator.choice(self._scenario.list_files(self._scenario.choose_dataset(generator, time.time())))
        interface = self._choose_interface(generator)
        if generator.random() < 0.3:
            self.read_file(path, interface)
            return
        self._read_ranges(path, choose_ranges(generator, get_size(path)), interface)

    def read_sparse_ranges(self, generator):
        ranges = [(index * BLOCK_SIZE + generator.randrange(BLOCK_SIZE), 5000) for index in (10, 2, 1, 0)]
        (path,) = self._scenario.list_files(LARGE_DATASET)
        self._read_ranges(path, ranges, self._choose_interface(generator, (*FILE_INTERFACES, "xroot")))

    def read_bulk_file(self, generator):
        """Read a file that is still on tape, or one whose recall window is about to end."""
        age = generator.choice([0, generator.uniform(0, 1.5 * self._scenario.recall_window)])
        path = generator.choice(self._scenario.list_files(self._scenario.get_bulk_dataset(time.time() - age)))
        if generator.random() < 0.4:
            self.read_file(path, self._choose_interface(generator))
        else:
            ranges = choose_ranges(generator, get_size(path))
            self._read_ranges(path, ranges, self._choose_interface(generator, FILE_INTERFACES))
        time.sleep(generator.uniform(0, BULK_INTERVAL / 3))

    def replace_bulk_output(self, generator):
        """One name a site bounds the space. The sites save the largest size in turn."""
        scenario, path = self._scenario, f"{OUTPUT_DIRECTORY}/bulk/{self._site_index}"
        is_largest = scenario.get_bulk_index(time.time()) % (3 * len(scenario.slots)) == 3 * self._site_index
        size = scenario.file_size if is_largest else scenario.choose_bulk_size(generator)
        version = f"{self._recorder.process}.{next(self._version_numbers)}-{size}"
        self._write_output(path, version, self._choose_interface(generator))
        time.sleep(max(0, min(generator.uniform(0, BULK_INTERVAL), scenario.end - time.time())))
        self.read_file(path, self._choose_interface(generator))

    def read_directory(self, generator):
        """Read many small cold files in one call, which batches their recalls."""
        time.sleep(DIRECTORY_READ_INTERVAL)
        dataset = self._scenario.get_small_dataset(time.time())
        interface, paths = self._choose_interface(generator, DIRECTORY_INTERFACES), self._scenario.list_files(dataset)
        operation = self._recorder.record_operation("read", path=dataset, paths=paths, interface=interface)
        with tempfile.TemporaryDirectory() as directory, operation as result:
            self._interfaces[interface].download_directory(dataset, f"{directory}/copy")
            result["digests"] = [compute_digest(path.read_bytes()) for path in sorted(Path(directory).glob("copy/*"))]

    def _read_ranges(self, path, ranges, interface):
        with self._recorder.record_operation("read", path=path, ranges=ranges, interface=interface) as result:
            result["digests"] = list(map(compute_digest, self._interfaces[interface].read_ranges(path, ranges)))

    def adopt_outputs(self):
        """Take over the outputs of this site's previous client, which a fault killed."""
        self._kept_paths.extend(self.list_outputs(self._directory))

    def write_batch(self, generator):
        """Save several small outputs with one request, as `put -r` does. Then read and remove them."""
        time.sleep(BATCH_INTERVAL)
        versions = [self._create_small_version(generator) for _ in range(BATCH_COUNT)]
        session, directory = self._client.session, f"{OUTPUT_DIRECTORY}/batches"
        with tempfile.TemporaryDirectory() as local_directory, ExitStack() as stack:
            files, results = {f"{directory}/{version}": Path(local_directory, version) for version in versions}, []
            for (path, local_path), version in zip(files.items(), versions, strict=True):
                local_path.write_bytes(generate_content(version))
                fields = {"path": path, "version": version, "interface": "python", "is_exclusive": False}
                results.append(stack.enter_context(self._recorder.record_operation("write", **fields)))
            try:
                for path in files.keys() - upload_small_files(session, files, overwrite=False).keys():
                    upload_file(session, files[path], path)
            except costage.CostageError as error:
                for result in results:
                    result.update(error=type(error).__name__, message=str(error))
        for path in files:
            self.read_file(path)
        for path in list(files)[1:]:
            self._remove_output(path, "python")

    def write_new_output(self, generator):
        """Write under a new name. The oldest outputs are read once more and removed, which bounds the space."""
        version = self._create_version(generator)
        path = f"{self._directory}/{version}"
        if generator.random() < 0.08:
            interface = self._choose_interface(generator, FILE_INTERFACES)
            with self._recorder.record_operation("abort", path=path, version=version, interface=interface):
                self._interfaces[interface].abort_write(path, generate_content(version))
            return
        if self._write_output(path, version, self._choose_interface(generator)) and generator.random() < 0.3:
            if generator.random() < 0.5:
                path = self._rename_output(path, version, self._choose_interface(generator, FILE_INTERFACES))
            self.read_file(path, self._choose_interface(generator))
        self._kept_paths.append(path)
        while len(self._kept_paths) > MAX_KEPT_COUNT or sum(map(get_size, self._kept_paths)) > MAX_KEPT_SIZE:
            path = self._kept_paths.popleft()
            self.read_file(path, self._choose_interface(generator, INCOMPLETE_INTERFACES))
            self._remove_output(path, self._choose_interface(generator))

    def archive_output(self, generator):
        """Move a new output to tape. Then read it, and an earlier one that the caches may have evicted."""
        time.sleep(ARCHIVE_INTERVAL)
        name = self._create_version(generator)
        # The content of an archive file follows from its path.
        path, destination = f"{OUTPUT_DIRECTORY}/archived.{name}", f"{ARCHIVED_DIRECTORY}/{name}"
        if not self._write_output(path, destination, self._choose_interface(generator)):
            return
        with self._recorder.record_operation("archive", path=path, destination=destination) as result:
            if (status := self._client.archive(path, destination).wait()).state != "completed":
                result.update(error="ArchivingError", message=status.reason)
        self._stat_output(path, self._choose_interface(generator))
        if result.error is None:
            self._archived_paths.append(destination)
            for path in (destination, generator.choice(self._archived_paths)):
                self.read_file(path, self._choose_interface(generator))

    def list_archived_paths(self):
        events = load_events(self._recorder.directory, "client") if self._scenario.archives_outputs else []
        return [event.destination for event in events if event.kind == "archive" and event.has_succeeded]

    def change_shared_output(self, generator):
        path, version = generator.choice(SHARED_PATHS), self._create_version(generator)
        # A mount shows its own unfinished files, as a local disk does, so it only reads the shared names.
        interface = self._choose_interface(generator, INTERFACE_WEIGHTS.keys() - {"mount"})
        action = generator.choices(["write", "remove", "abort", "fsync"], [6, 1, 1, 1])[0]
        if action == "write":
            self._write_output(path, version, interface)
        elif action == "remove":
            self._remove_output(path, interface)
        else:
            self._abort_output(path, version, self._create_version(generator) if action == "fsync" else None)

    def observe_shared_output(self, generator):
        path = generator.choice(SHARED_PATHS)
        action = generator.choices(["read", "stat", "list"], [3, 1, 1])[0]
        if action == "read":
            self.read_file(path, self._choose_interface(generator, INCOMPLETE_INTERFACES))
        elif action == "list":
            self.list_outputs(SHARED_DIRECTORY, self._choose_interface(generator))
        else:
            self._stat_output(path, self._choose_interface(generator))
