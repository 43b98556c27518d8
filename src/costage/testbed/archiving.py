"""Writing files to the simulated tape and registering them in the catalog."""

import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from costage.model import segments
from costage.model.config import ClusterConfig
from costage.model.errors import UsageError
from costage.model.paths import OUTPUT_ROOT, is_output_path, normalize_path
from costage.tape.drive import TapeFile
from costage.testbed.tape import ArchiveFile, TapeLibrary


def list_directory_files(local_directory: Path, path: str, cartridge: str | None) -> list[ArchiveFile]:
    path = normalize_path(path)
    cartridge = cartridge or f"T{zlib.crc32(path.encode()):08X}"
    local_paths = sorted(filter(Path.is_file, local_directory.rglob("*")))
    if not local_paths:
        raise UsageError(f"{local_directory} is not a directory that contains files")
    return [
        ArchiveFile(f"{path}/{local_path.relative_to(local_directory)}", cartridge=cartridge, content=local_path)
        for local_path in local_paths
    ]


def write_files(tape: TapeLibrary, files: Iterable[ArchiveFile]) -> list[TapeFile]:
    files = [msgspec.structs.replace(file, path=normalize_path(file.path)) for file in files]
    for file in files:
        if is_output_path(file.path):
            raise UsageError(f"cannot archive {file.path}: {OUTPUT_ROOT} is reserved for job outputs")
    return tape.add_files(files)


def register_entries(config: ClusterConfig, entries: list[TapeFile]) -> None:
    """Runs at a site."""
    # Deferred: `costage testbed exec` imports this module, and must have no NumPy threads.
    import asyncio

    from costage.store.catalog.registration import register_files

    asyncio.run(register_files(config, [segments.ArchiveFile(*msgspec.structs.astuple(entry)) for entry in entries]))
