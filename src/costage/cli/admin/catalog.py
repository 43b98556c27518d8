"""`costage admin catalog`"""

import contextlib
import gzip
import io
import json
import lzma
import os
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import click

from costage.cli._output import ProgressCallback, format_count, print_message
from costage.cli.admin._decompression import open_bzip2, open_xz
from costage.cli.admin._options import add_config_option
from costage.cli.admin._phases import show_phases
from costage.model.checksums import parse_algorithm
from costage.model.config import ClusterConfig, load_config
from costage.model.errors import ConflictError, PathNotFoundError, UsageError
from costage.model.paths import normalize_path

_DECOMPRESSORS: dict[str, Callable[[BinaryIO], Any]] = {".gz": gzip.open, ".bz2": open_bzip2, ".xz": open_xz}


@click.group("catalog")
def command() -> None:
    """Maintain the catalog of archive files."""


def _read_lines(file: BinaryIO, encoding: str | None, report_progress: ProgressCallback) -> Iterator[str]:
    total_size, size = os.fstat(file.fileno()).st_size, 0
    stream: Any = decompress(file) if (decompress := _DECOMPRESSORS.get(Path(file.name).suffix.lower())) else file
    try:
        with io.TextIOWrapper(stream, encoding or json.detect_encoding(stream.peek(4))) as text:
            while lines := text.readlines(2**20):
                yield from lines
                report_progress("Reading", size := size + 2**20, total_size if size < total_size else 2 * size)
    except (UnicodeError, LookupError) as error:
        raise UsageError(f"{error}: give its --encoding, or decompress it first") from None
    except (EOFError, OSError, zlib.error, lzma.LZMAError) as error:
        raise UsageError(f"it is truncated or unreadable: {error}") from None


@contextlib.contextmanager
def _name_file_in_errors(file: BinaryIO) -> Iterator[None]:
    try:
        yield
    except UsageError as error:
        lines = [f"{file.name}: {line}" for line in str(error).split("\n")]
        raise UsageError("\ncostage: ".join(lines) + "; nothing was imported") from None


def _wait_for_stale_sites(config: ClusterConfig, has_changed_files: bool) -> None:
    import asyncio

    from costage.store.catalog.registration import wait_for_stale_sites

    def announce_sites(sites: tuple[str, ...]) -> None:
        print_message(
            f"waiting for {', '.join(sites)}, which may still serve replaced or removed files;"
            " the change is committed, and remains so after an interrupt"
        )

    asyncio.run(wait_for_stale_sites(config, has_changed_files, announce_sites))


@command.command("import")
@click.argument("file", type=click.File("rb"))
@add_config_option
@click.option("--prefix", metavar="PATH", default="", help="A directory to put before every path.")
@click.option("--columns", metavar="NAME,...", help="The columns of every row of a table, such as path,size,-,adler32.")
@click.option("--namespace", type=click.File("rb"), help="For a CTA dump: a table with the columns diskId and path.")
@click.option(
    "--algorithm", help="adler32, md5 or sha256, for checksums that name none. By default the length decides."
)
@click.option("--adler32-radix", type=click.Choice([16, 10]), default=16, show_default=True)
@click.option(
    "--adler32-seed", type=click.Choice([1, 0]), default=1, show_default=True, help="0 for old Enstore files."
)
@click.option("--encoding", help="For text that is not UTF-8, UTF-16 or UTF-32.")
@click.option(
    "--replace-all", "--correct-checksums", is_flag=True, help="Replace any number of changed files, not at most 1,000."
)
@click.option("--dry-run", is_flag=True, help="Print the files as they would be imported, and contact no service.")
def import_catalog(
    file: BinaryIO,
    config_path: Path,
    prefix: str,
    columns: str | None,
    namespace: BinaryIO | None,
    algorithm: str | None,
    adler32_radix: int,
    adler32_seed: int,
    encoding: str | None,
    replace_all: bool,
    dry_run: bool,
) -> None:
    """Register the archive files that FILE lists: all of them, or after any bad row none.

    FILE is CSV or TSV with a header, or JSON Lines, with the fields path, size, checksum and optionally cartridge and
    position; or a Rucio or CTA dump. `-` is standard input. A registered file with another size or checksum is
    replaced: its cached copies are deleted, and the unfinished jobs that use it fail. The command then waits until
    every site has the change.
    """
    import asyncio

    from costage.store.catalog.dump_formats import read_rows
    from costage.store.catalog.dumps import DiskPaths, DumpOptions, convert_rows
    from costage.store.catalog.registration import SortedFiles, register_sorted_files

    config = load_config(config_path)
    prefix, algorithm = prefix and normalize_path(prefix), algorithm and parse_algorithm(algorithm)
    with show_phases() as report_progress:
        disk_paths = None
        if namespace:
            with _name_file_in_errors(namespace):
                disk_paths = DiskPaths(_read_lines(namespace, encoding, report_progress))
        options = DumpOptions(prefix, algorithm, adler32_radix == 10, adler32_seed == 0, disk_paths)
        with _name_file_in_errors(file):
            unit, rows = read_rows(_read_lines(file, encoding, report_progress), columns.split(",") if columns else ())
            files = SortedFiles(convert_rows(unit, rows, options), unit)
            if not dry_run:
                result = asyncio.run(register_sorted_files(config, files, report_progress, replace_all))
    if dry_run:
        with _name_file_in_errors(file):
            for each in files:
                click.echo(f"{each.path}\t{each.size}\t{each.checksum}\t{each.cartridge or ''}\t{each.position}")
    else:
        _wait_for_stale_sites(config, result.updated_count > 0)
        added_files = format_count(result.added_count, "new file")
        click.echo(f"Imported {added_files}; {result.updated_count:,} updated, {result.unchanged_count:,} unchanged.")
        for message in result.replacements:
            print_message(f"replaced {message}")
        for message in result.conflicts:
            print_message(f"skipped {message}")
        if result.conflicts:
            skipped_files = format_count(len(result.conflicts), "file")
            raise ConflictError(f"skipped {skipped_files}: remove the old entries with `costage admin catalog remove`")


@command.command("remove")
@click.argument("path")
@add_config_option
def remove_entries(path: str, config_path: Path) -> None:
    """Remove the archive file PATH, or all files below the directory PATH, from the catalog.

    Their cached copies are deleted, and the unfinished jobs that use them fail. The tape is not changed. The command
    waits until every site has the change.
    """
    import asyncio

    from costage.store.catalog.registration import remove_path

    if (path := normalize_path(path)) == "/":
        raise UsageError("invalid path '/': name a file or a directory below the root")
    file_count = asyncio.run(remove_path(config := load_config(config_path), path))
    _wait_for_stale_sites(config, file_count > 0)
    if not file_count:
        raise PathNotFoundError(f"{path}: no such archive file or directory")
    click.echo(f"Removed {format_count(file_count, 'file')} from the catalog.")
