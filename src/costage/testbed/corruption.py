"""Damaging a block server's piece files in place, as a faulty disk would."""

import os
import shutil
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Literal

from costage.blockserver.disk.piece import PieceFile
from costage.blockserver.disk.store import parse_piece_name
from costage.model.errors import UsageError
from costage.model.striping.tags import TAGS_SIZE

Mode = Literal["flip", "swap", "truncate"]
"""Flip one bit of each block; exchange blocks of equal length, with their tags; or cut each piece in half."""

_Block = tuple[Path, int, int]
"""Piece, data offset, length."""


def _list_blocks(path: Path) -> list[_Block]:
    """Return nothing for a file that is not a complete piece."""
    with suppress(OSError):
        if (key := parse_piece_name(path.name)) and (piece := PieceFile(path, key)).load_index():
            return [(path, offset, length) for offset, length in piece.blocks.values()]
    return []


def _flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def _pair_blocks(blocks: list[_Block]) -> list[tuple[_Block, _Block]]:
    groups = defaultdict(list)
    for block in blocks:
        groups[block[2]].append(block)
    return [pair for group in groups.values() for pair in zip(group[::2], group[1::2], strict=False)]


def _swap_blocks(first: _Block, second: _Block) -> None:
    with first[0].open("r+b") as first_file, second[0].open("r+b") as second_file:
        positions = [(first_file.fileno(), first[1] - TAGS_SIZE), (second_file.fileno(), second[1] - TAGS_SIZE)]
        contents = [os.pread(descriptor, TAGS_SIZE + first[2], offset) for descriptor, offset in positions]
        for (descriptor, offset), content in zip(positions, reversed(contents), strict=True):
            os.pwrite(descriptor, content, offset)


def corrupt_pieces(data_directory: Path, backup_directory: Path, mode: Mode, piece_count: int | None) -> list[Path]:
    if mode not in ("flip", "swap", "truncate"):
        raise UsageError(f"unknown corruption mode {mode!r}: expected flip, swap or truncate")
    # A second flip or swap would undo the first.
    intact_paths = sorted({*data_directory.glob("pieces/*")} - {*_map_backups(data_directory, backup_directory)})
    blocks = [block for piece in list(filter(None, map(_list_blocks, intact_paths)))[:piece_count] for block in piece]
    if mode == "swap":
        blocks = [block for pair in _pair_blocks(blocks) for block in pair]
    if not blocks:
        raise UsageError(f"cannot {mode} blocks of {data_directory.name}: it stores too few")
    backups = {path: backup_directory / path.relative_to(data_directory) for path, _, _ in blocks}
    # The server may remove a piece at any step.
    for path, backup in backups.items():
        backup.parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileNotFoundError):
            shutil.copyfile(path, backup)
            if mode == "truncate":
                os.truncate(path, path.stat().st_size // 2)
    for index, (path, offset, length) in enumerate(blocks):
        with suppress(FileNotFoundError):
            if mode == "flip":
                _flip_bit(path, offset + length // 2)
            elif mode == "swap" and index % 2:
                _swap_blocks(blocks[index - 1], blocks[index])
    for path, backup in backups.items():
        with suppress(FileNotFoundError):
            shutil.copystat(path, backup)
    return sorted(backups)


def _map_backups(data_directory: Path, backup_directory: Path) -> dict[Path, Path]:
    """Return the backup of each piece that is unchanged since it was damaged, judged by the modification time."""
    backups = {}
    for backup in filter(Path.is_file, backup_directory.rglob("*")):
        path = data_directory / backup.relative_to(backup_directory)
        with suppress(FileNotFoundError):
            if path.stat().st_mtime_ns == backup.stat().st_mtime_ns:
                backups[path] = backup
    return backups


def restore_pieces(data_directory: Path, backup_directory: Path) -> None:
    for path, backup in _map_backups(data_directory, backup_directory).items():
        with suppress(FileNotFoundError), path.open("r+b") as destination, backup.open("rb") as source:
            shutil.copyfileobj(source, destination)
    shutil.rmtree(backup_directory, ignore_errors=True)
