"""One tree of archive files and outputs. A directory exists while it has a file below it."""

import bisect
import fnmatch
import functools
import heapq
import itertools
import math
import posixpath
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from operator import attrgetter
from typing import TypeVar

from costage.model.errors import (
    AccessDeniedError,
    IntegrityError,
    PathIsDirectoryError,
    PathNotFoundError,
    QuotaExceededError,
    UnavailableError,
    UsageError,
)
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.paths import (
    OUTPUT_ROOT,
    URL_PREFIX,
    check_glob_match,
    get_top_directory,
    is_output_path,
    normalize_path,
)
from costage.model.patterns import list_job_searches, may_select_path
from costage.model.records import FileInfo, Output, ReplicaState
from costage.model.segments import CatalogSegment, OutputTombstone, SegmentKind
from costage.model.state import Change, ClusterState
from costage.protocol.api.user_api import (
    MAX_LISTING_ENTRY_COUNT,
    Entry,
    ListDirectory,
    Listing,
    ListLevels,
    PartialResult,
    build_incomplete_error,
    describe_lost_output,
)
from costage.store.catalog.file_columns import FileColumns, build_columns
from costage.store.catalog.index import Catalog, FinishedJob
from costage.store.names.dataset_searches import DatasetSearches, Step
from costage.store.names.job_outputs import JobOutputs

MAX_DATASET_FILE_COUNT = 1_000_000
MAX_SCANNED_ENTRY_COUNT = 300_000
"""Bounds the time of one dataset's resolution."""
MAX_SEARCHED_FILE_COUNT = 4000
"""Bounds the time for which one slice of a listing with a `file_pattern` blocks an agent to about 2 ms."""
_SLICE_ENTRY_COUNT = 272
"""Likewise for any slice. With the entry that shows whether more follow, it takes three batches."""
_DIRECTORY_COST = 8
"""In files: each subdirectory takes a query."""
MAX_UNFINISHED_RESULT_COUNT = 32
_UNSUCCESSFUL_STATES = [state for state in JobState if state.is_final and state is not JobState.COMPLETED]
_MAX_FILE_PATTERN_LENGTH = 256
_MAX_BATCH_LENGTH = 4096

_WILDCARD = re.compile(r"[*?\[]")
_MAX_CHARACTER = "\U0010ffff"
_get_path = attrgetter("path")

File = FileInfo | Output
Row = TypeVar("Row", bound=File)
_FileScan = Callable[[str, str, int], list[FileInfo]]


def _get_range(directory: str) -> tuple[str, str]:
    """Return the half-open range of the paths below `directory`; "0" is the character after "/"."""
    return directory.rstrip("/") + "/", directory.rstrip("/") + "0"


def _get_successor(path: str) -> str:
    """Return a bound that sorts after `path` and before every later path, since paths have no control characters."""
    return path + "\x01"


def _get_position_after(sort_key: str) -> str:
    path = normalize_path(sort_key)
    return _get_range(path)[1] if sort_key.endswith("/") else _get_successor(path)


def _can_stat_all(identity: Identity, paths: Sequence[str]) -> bool:
    """Return whether the scopes cover everything below the archive's `paths`, and not only some descendants."""
    roots = [posixpath.commonpath(paths)], paths
    return any(all(identity.can_stat(f"{root}/\x01") for root in group) for group in roots)


def _may_select_outputs(pattern: str) -> bool:
    return may_select_path("/".join(pattern.split("/")[:2]), OUTPUT_ROOT)


def _check_dataset_limits(pattern: str, file_count: int, scanned_count: int) -> None:
    if file_count > MAX_DATASET_FILE_COUNT:
        raise QuotaExceededError(f"{pattern}: a dataset may have at most {MAX_DATASET_FILE_COUNT} files")
    if scanned_count > MAX_SCANNED_ENTRY_COUNT:
        raise QuotaExceededError(f"{pattern}: a dataset may search at most {MAX_SCANNED_ENTRY_COUNT} names")


def _convert_to_info(file: File) -> FileInfo:
    if isinstance(file, FileInfo):
        return file
    return FileInfo(file.file_id, file.path, file.size, file.content_id, file.checksum)


def _scan_in_batches(scan: Callable[[str, str, int], list[Row]], start: str, end: str) -> Iterator[Row]:
    # Batches start small, because a directory listing abandons the scan at each subdirectory.
    limit = 1
    while rows := scan(start, end, limit):
        yield from rows
        if len(rows) < limit:
            return
        start, limit = _get_successor(rows[-1].path), min(limit * 16, _MAX_BATCH_LENGTH)


class Namespace:
    """Reads the state first, then the catalog. Paths must be normalized, except in dataset specifications.

    A method raises `UnavailableError` if its answer may depend on a segment that the catalog has not loaded yet.
    """

    def __init__(self, catalog: Catalog, state: ClusterState) -> None:
        self.catalog = catalog
        self._state = state
        self._state_paths = sorted(state.outputs.keys() | state.output_tombstones.keys())
        self._outputs_by_id = {output.file_id: output for output in state.outputs.values()}
        self._compared_segments: object = None
        self._indexed_segments: object = None
        self._import_times: list[tuple[int, float]] = []
        """The first file id and the time of each of those segments that has archive files."""
        self._removal_segment_id = ""
        """Of the latest one that removes archive files."""
        self._stale_kinds: set[SegmentKind] = set()
        self._has_foreign_files = False
        self._removed_ranges: list[range] = []
        """The file ids of which segments that are not yet loaded remove some."""
        self._output_sizes: Counter[str] | None = None
        self._output_counts: Counter[str] = Counter()
        """Valid only together with `_output_sizes`."""
        self.dataset_searches = DatasetSearches()
        self._job_outputs = JobOutputs(state, self.find_job, self.iterate_outputs)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        record = new or old
        if isinstance(record, CatalogSegment):
            self._compared_segments = None
        if not isinstance(record, Output | OutputTombstone):
            return
        path = record.path
        self.dataset_searches.handle_output_change(path)
        index = bisect.bisect_left(self._state_paths, path)
        was_in_state = self._state_paths[index : index + 1] == [path]
        if was_in_state != self._is_in_state(path):
            self._state_paths[index : index + was_in_state] = [] if was_in_state else [path]
            if self._output_sizes is not None:
                try:
                    self._count_sizes(self.catalog.outputs.find_outputs([path]), 1 if was_in_state else -1)
                except UnavailableError:  # An observer must not interrupt a delta.
                    self._output_sizes = None
        if isinstance(old, Output):
            self._count_sizes([old], -1)
            # A rename may add the file's new name before it removes the old one.
            if self._outputs_by_id.get(old.file_id) is old:
                del self._outputs_by_id[old.file_id]
        if isinstance(new, Output):
            self._count_sizes([new], 1)
            self._outputs_by_id[new.file_id] = new

    def _count_sizes(self, outputs: Iterable[Output], sign: int) -> None:
        if self._output_sizes is not None:
            for output in outputs:
                self._output_sizes[output.owner] += sign * output.size
                self._output_counts[output.owner] += sign

    def _is_in_state(self, path: str) -> bool:
        return path in self._state.outputs or path in self._state.output_tombstones

    def get_stale_kinds(self) -> set[SegmentKind]:
        """Return the kinds of the segments in which the catalog and the state differ."""
        if self._compared_segments is not (segments := self.catalog.segments):
            loaded, committed = set(segments.values()), set(self._state.segments.values())
            self._stale_kinds = {segment.kind for segment in loaded ^ committed}
            self._has_foreign_files = any(segment.kind is SegmentKind.FILES for segment in loaded - committed)
            self._removed_ranges = [ids for each in committed - loaded if (ids := range(*each.removed_id_range))]
            self._compared_segments, self._output_sizes = segments, None
        return self._stale_kinds

    def _may_be_outdated(self, file_ids: Collection[int]) -> bool:
        return self._has_foreign_files or any(file_id in ids for ids in self._removed_ranges for file_id in file_ids)

    def require_segments(self, kind: SegmentKind) -> None:
        if kind in self.get_stale_kinds():
            loaded_count, total_count = len(self.catalog.segments), len(self._state.segments)
            raise UnavailableError(f"the catalog is loading: it has {loaded_count} of {total_count} segments")

    def find_job(self, job_id: int) -> FinishedJob | None:
        if job_id in self._state.jobs:
            return self._state.jobs[job_id], self._state.job_statuses[job_id]
        self.require_segments(SegmentKind.JOBS)
        return self.catalog.get_job(job_id)

    def list_unfinished_results(
        self, directory: str, id_pattern: str, identity: Identity | None
    ) -> list[PartialResult]:
        """Return the newest unfinished jobs in `/outputs/USER` that `identity` may see, except its own."""
        self.require_segments(SegmentKind.JOBS)
        user = directory.removeprefix(f"{OUTPUT_ROOT}/")
        archived_ids = self.catalog.list_job_ids(user, _UNSUCCESSFUL_STATES)
        results = (
            result
            for result in self._job_outputs.iterate_unfinished_results(user, id_pattern, archived_ids)
            if not identity or (result.job_id != identity.job_id and identity.can_stat(result.directory))
        )
        return list(itertools.islice(results, MAX_UNFINISHED_RESULT_COUNT))

    def get_output_size(self, owner: str) -> int:
        """Return the total size of the saved outputs of `owner`."""
        self.require_segments(SegmentKind.OUTPUTS)
        if self._output_sizes is None:
            replaced_outputs = self.catalog.outputs.find_outputs(self._state_paths)
            self._output_sizes = Counter(self.catalog.outputs.get_sizes())
            self._output_counts = Counter(self.catalog.outputs.get_counts())
            self._count_sizes(replaced_outputs, -1)
            self._count_sizes(self._state.outputs.values(), 1)
        return self._output_sizes[owner]

    def count_outputs(self, owner: str) -> int:
        self.get_output_size(owner)
        return self._output_counts[owner]

    def get_output(self, path: str) -> Output | None:
        if self._is_in_state(path):
            return self._state.outputs.get(path)
        self.require_segments(SegmentKind.OUTPUTS)
        return next(iter(self.catalog.outputs.find_outputs([path])), None)

    def _find_file(self, path: str) -> File | None:
        if is_output_path(path):
            return self.get_output(path)
        # The kinds are read first, because another thread may load a segment between the two steps.
        is_stale = SegmentKind.FILES in self.get_stale_kinds()
        file = self.catalog.get_file(path)
        if is_stale and (file is None or self._may_be_outdated([file.file_id])):
            raise UnavailableError(f"cannot look up {path}: the catalog is loading")
        return file

    def get_file(self, path: str) -> FileInfo:
        if file := self._find_file(path):
            return _convert_to_info(file)
        self._require_directory(path)
        raise PathIsDirectoryError(f"{path}: is a directory")

    def get_files(self, file_ids: Iterable[int]) -> dict[int, FileInfo]:
        """Return the files in the order of `file_ids`, without outputs that were removed or overwritten."""
        is_stale = bool(self.get_stale_kinds() - {SegmentKind.JOBS})
        files: dict[int, File | None] = {file_id: self._outputs_by_id.get(file_id) for file_id in file_ids}
        files.update((file.file_id, file) for file in self.catalog.get_files(files))
        missing_ids = [file_id for file_id, file in files.items() if file is None]
        if self._may_be_outdated(files) or (missing_ids and is_stale):
            raise UnavailableError(f"cannot look up {len(files)} file ids: the catalog is loading")
        if missing_ids:
            files.update((output.file_id, output) for output in self.find_outputs(missing_ids))
        return {file_id: _convert_to_info(file) for file_id, file in files.items() if file is not None}

    def find_outputs(self, file_ids: Sequence[int]) -> list[Output]:
        """Return those of the files that are outputs. The result may be short while the catalog is loading."""
        outputs = [
            output for output in self.catalog.outputs.get_outputs(file_ids) if not self._is_in_state(output.path)
        ]
        return outputs + list(filter(None, map(self._outputs_by_id.get, file_ids)))

    def get_columns(self, file_ids: Sequence[int]) -> FileColumns:
        """Return the columns of `get_files`."""
        columns = SegmentKind.FILES not in self.get_stale_kinds() and self.catalog.find_columns(file_ids)
        return columns or build_columns(self.get_files(file_ids).values())

    def _scan_range(self, start: str, end: str, scan_files: _FileScan | None = None) -> Iterator[File]:
        """Iterate over the files from `start` up to `end`, in path order."""
        outputs_start, outputs_end = _get_range(OUTPUT_ROOT)
        sources: list[Iterator[File]] = []
        if start < outputs_start or end > outputs_end:
            self.require_segments(SegmentKind.FILES)
            sources.append(_scan_in_batches(scan_files or self.catalog.scan_files, start, end))
        if start < outputs_end and end > outputs_start:
            self.require_segments(SegmentKind.OUTPUTS)
            archived = _scan_in_batches(self.catalog.outputs.scan_outputs, start, end)
            sources.append(output for output in archived if not self._is_in_state(output.path))
            indexes = range(bisect.bisect_left(self._state_paths, start), bisect.bisect_left(self._state_paths, end))
            sources.append(output for index in indexes if (output := self._state.outputs.get(self._state_paths[index])))
        return heapq.merge(*sources, key=_get_path)

    def iterate_outputs(self, directory: str, start_after: str = "") -> Iterator[Output]:
        start, end = _get_range(directory)
        files = self._scan_range(max(start, _get_successor(start_after)), end)
        return (file for file in files if isinstance(file, Output))

    def is_directory(self, path: str) -> bool:
        return path in ("/", OUTPUT_ROOT) or any(self._scan_range(*_get_range(path)))

    def _require_directory(self, path: str) -> None:
        if not self.is_directory(path):
            raise PathNotFoundError(f"{path}: no such file or directory")

    def _scan_children(
        self, directory: str, start: str, end: str, scan_files: _FileScan | None = None
    ) -> Iterator[File | str]:
        """Yield the files in `directory` and the paths of its subdirectories, from `start` up to `end`."""
        name_offset = len(_get_range(directory)[0])
        while start < end:
            for file in self._scan_range(start, end, scan_files):
                if (name_end := file.path.find("/", name_offset)) >= 0:
                    yield file.path[:name_end]
                    start = _get_range(file.path[:name_end])[1]
                    break
                yield file
            else:
                return

    def _scan_levels(self, directory: str, prefixes: Sequence[str], start_after: str) -> Iterator[File | str]:
        """Like `_scan_children`, but descend for each of `prefixes` after the first. `start_after` is a sort key."""
        first_path = _get_range(directory)[0]
        start, end = first_path + prefixes[0], first_path + prefixes[0] + _MAX_CHARACTER
        if start_after:
            name, separator, _ = start_after.removeprefix(first_path).partition("/")
            is_inside = start_after.startswith(start) and name and separator
            if is_inside and prefixes[1:]:
                child = first_path + name
                yield from self._scan_levels(child, prefixes[1:], "" if start_after == f"{child}/" else start_after)
            start = max(start, _get_position_after(f"{first_path}{name}/" if is_inside else start_after))
        for each in self._scan_children(directory, start, end):
            yield each
            if isinstance(each, str) and prefixes[1:]:
                yield from self._scan_levels(each, prefixes[1:], "")

    def _index_segments(self) -> None:
        if self._indexed_segments is not (segments := self.catalog.segments):
            records = [each for each in segments.values() if each.kind is SegmentKind.FILES]
            self._import_times = sorted((each.first_file_id, each.created_at) for each in records if each.file_count)
            removals = ((each.index, each.segment_id) for each in records if range(*each.removed_id_range))
            _, self._removal_segment_id = max(removals, default=(0, ""))
            self._indexed_segments = segments

    def _find_import_time(self, file_id: int) -> float | None:
        """A replacement gets a new file id, and each import's files have consecutive ones."""
        self._index_segments()
        index = bisect.bisect_right(self._import_times, (file_id, math.inf))
        return self._import_times[index - 1][1] if index else None

    def _build_entry(self, child: File | str) -> Entry:
        if isinstance(child, str):
            return Entry(child, is_directory=True, partial_result=self._job_outputs.find_partial_result(child))
        replicas = self._state.files.list_replicas(child.file_id)
        sites = tuple(replica.site for replica in replicas if replica.state is ReplicaState.SEALED)
        if isinstance(child, FileInfo):
            return Entry(
                child.path,
                size=child.size,
                checksum=child.checksum,
                sites=sites,
                is_on_tape=True,
                imported_at=self._find_import_time(child.file_id),
                content_id=child.content_id,
            )
        notice = self._state.expiry_notices.get(get_top_directory(child.path))
        return Entry(
            child.path,
            size=child.size,
            checksum=child.checksum,
            sites=sites,
            expires_at=notice.expires_at if notice and child.named_at <= notice.cutoff else None,
            is_complete=child.is_complete,
            owner=child.owner,
            saved_at=child.saved_at,
            renamed_at=child.renamed_at if child.renamed_at > child.saved_at else None,
            open_writers=child.open_writers,
            partial_result=self._job_outputs.find_output_partial_result(child),
            content_id=child.content_id,
        )

    def stat_path(self, path: str) -> Entry:
        if file := self._find_file(path):
            return self._build_entry(file)
        self._require_directory(path)
        return self._build_entry(path)

    def get_archive_version(self) -> str:
        if self.get_stale_kinds() and (self._removed_ranges or self._has_foreign_files or self.catalog.is_rebuilding):
            return ""
        self._index_segments()
        return f"{self._state.emptied_at} {self._state.recovered_at} {self._removal_segment_id}"

    def list_directory(self, request: ListDirectory, *, is_slice: bool = False) -> Listing:
        """Return one page of a listing; a file lists as itself. A subdirectory sorts as its name followed by "/".

        With `is_slice`, the page ends after a few milliseconds of work.
        """
        path = normalize_path(request.path)
        if not 1 <= request.limit <= MAX_LISTING_ENTRY_COUNT:
            raise UsageError(f"invalid limit {request.limit}: expected 1 to {MAX_LISTING_ENTRY_COUNT}")
        if isinstance(request, ListLevels) and (request.file_pattern or not path.startswith(f"{OUTPUT_ROOT}/")):
            raise UsageError(f"cannot list several levels of {path}: expected outputs, and no file_pattern")
        if not (entry := self.stat_path(path)).is_directory:
            return Listing([entry], has_more=False)
        start, end = _get_range(path)
        if request.start_after:
            start = max(start, _get_position_after(request.start_after))
        if request.name_prefix and path != "/":
            prefix = f"{path}/{request.name_prefix}"
            start, end = max(start, prefix), prefix + _MAX_CHARACTER
        searched_path, scan_files = "", None
        if 0 < len(request.file_pattern) <= _MAX_FILE_PATTERN_LENGTH and not request.is_recursive and path != "/":
            scan_files = functools.partial(self.catalog.search_files, len(path) + 1, request.file_pattern)
            if last_path := self.catalog.find_path(start, end, MAX_SEARCHED_FILE_COUNT):
                searched_path = f"{path}/{last_path[len(path) + 1 :].partition('/')[0]}"
                searched_path += "/" * (searched_path != last_path)
                end = _get_position_after(searched_path)
        children = (
            self._scan_range(start, end) if request.is_recursive else self._scan_children(path, start, end, scan_files)
        )
        if isinstance(request, ListLevels):
            children = self._scan_levels(path, [request.name_prefix, *request.child_prefixes], request.start_after)
        entries, limit, cost = [], request.limit, 0
        for child in children:
            entries.append(self._build_entry(child))
            if len(entries) > limit:
                break
            if is_slice and (cost := cost + (_DIRECTORY_COST if isinstance(child, str) else 1)) >= _SLICE_ENTRY_COUNT:
                limit = len(entries)
        output_root = self._build_entry(OUTPUT_ROOT)
        if path == "/" and not request.is_recursive and start <= OUTPUT_ROOT + "/" and output_root not in entries:
            bisect.insort(entries, output_root, key=attrgetter("sort_key"))
        if len(entries) > limit:
            return Listing(entries[:limit], has_more=True)
        return Listing(entries, bool(searched_path), searched_path)

    def resolve_dataset(
        self,
        specifications: Iterable[str],
        identity: Identity | None = None,
        *,
        allow_incomplete: bool = False,
        may_pause: bool = False,
    ) -> list[FileInfo]:
        """Return the distinct files of some directories, files, globs and dataset names, in path order.

        No error names a file that is hidden from `identity`. Such outputs never match; archive files are refused.
        With `may_pause`, a long search raises SearchPendingError. Only a few of these can be open at once.
        """
        files: dict[str, File] = {}
        patterns = tuple(dict.fromkeys(self._expand_names(specifications, identity)))
        prefixes = [_WILDCARD.split(pattern)[0] for pattern in filter(_may_select_outputs, patterns)]
        if prefixes:
            self.require_segments(SegmentKind.OUTPUTS)
        # While the catalog is loading, a kept search may be outdated.
        version = object() if SegmentKind.FILES in self.get_stale_kinds() else self.catalog.segments
        output_prefix = posixpath.commonprefix(prefixes) if prefixes else None
        dataset_search = self.dataset_searches.get_result(
            version, patterns, output_prefix, self._iterate_steps, may_pause
        )
        for pattern in patterns:
            root, denial = posixpath.dirname(_WILDCARD.split(pattern + "/")[0]), None
            if identity and is_output_path(pattern):
                identity.require_stat(root)
            elif identity and not _can_stat_all(identity, [root]):
                denial = AccessDeniedError(
                    f"{pattern}: access denied to {identity.user}: the token's scopes do not cover it"
                )
            matched_paths, searched_directories = [], []
            for file in dataset_search.iterate_matches(pattern):
                if isinstance(file, str):
                    if not allow_incomplete:
                        searched_directories.append(file)
                elif identity and (denial or is_output_path(file.path)) and not identity.can_stat(file.path):
                    if denial and not is_output_path(file.path):
                        raise denial
                else:
                    if isinstance(file, Output) and file.is_lost:
                        raise IntegrityError(describe_lost_output(file.path))
                    if isinstance(file, Output) and not allow_incomplete:
                        if not file.is_complete:
                            raise build_incomplete_error(file.path)
                        self._require_finished_job(file, pattern, identity)
                    files[file.path] = file
                    matched_paths.append(file.path)
            for directory in searched_directories:
                self._check_searched_directory(directory, pattern, identity)
            for search in () if allow_incomplete else list_job_searches(pattern, matched_paths):
                for result in self.list_unfinished_results(*search, identity):
                    raise result.build_error(pattern)
            if not matched_paths:
                cause = "no file matches the pattern" if _WILDCARD.search(pattern) else "no such file or directory"
                raise denial or PathNotFoundError(f"{pattern}: {cause}")
        if not files:
            raise UsageError("the dataset is empty")
        return [_convert_to_info(files[path]) for path in sorted(files)]

    def find_partial_result(self, output: Output) -> PartialResult | None:
        return self._job_outputs.find_output_partial_result(output)

    def _require_finished_job(self, output: Output, pattern: str, identity: Identity | None) -> None:
        """A list of names may come from a search, so a dataset gets no file of an unfinished job by its name either."""
        result = self._job_outputs.find_partial_result(output.path)
        if result and result.job_id != (identity.job_id if identity else None):
            raise result.build_error(pattern)

    def _check_searched_directory(self, directory: str, pattern: str, identity: Identity | None) -> None:
        """An unfinished job may yet save a match in its directory."""
        partial_result = self._job_outputs.find_partial_result(f"{directory}/*")
        if partial_result and partial_result.job_id and (not identity or identity.can_stat(directory)):
            root = posixpath.dirname(_WILDCARD.split(pattern)[0])
            partial_result.check_selection(root, identity.job_id if identity else None)

    def resolve_columns(
        self, specifications: Iterable[str], identity: Identity, *, allow_incomplete: bool = False
    ) -> FileColumns:
        """Return the columns of `resolve_dataset`. An archive directory or a list of archive files takes one query."""
        paths, file_ids = list(dict.fromkeys(self._expand_names(specifications, identity))), []
        if len(paths) <= MAX_DATASET_FILE_COUNT and paths != ["/"] and SegmentKind.FILES not in self.get_stale_kinds():
            file_ids = self.catalog.find_file_ids(paths)
            if len(paths) == 1 and not file_ids:
                file_ids = self.catalog.scan_file_ids(*_get_range(paths[0]), MAX_DATASET_FILE_COUNT + 1)
        if 0 < len(paths) <= len(file_ids) <= MAX_DATASET_FILE_COUNT and _can_stat_all(identity, paths):
            return self.get_columns(file_ids)
        return build_columns(self.resolve_dataset(paths, identity, allow_incomplete=allow_incomplete, may_pause=True))

    def _expand_names(self, specifications: Iterable[str], identity: Identity | None) -> Iterator[str]:
        for specification in specifications:
            if specification.startswith(("/", URL_PREFIX)):
                yield normalize_path(specification)
            elif (dataset := self._state.datasets.get(specification)) and (
                not identity or all(map(identity.can_stat, dataset.paths))
            ):
                yield from map(normalize_path, dataset.paths)
            else:
                raise PathNotFoundError(f"{specification!r} is neither a dataset name nor an absolute path")

    def _iterate_steps(self, patterns: tuple[str, ...]) -> Iterator[Step]:
        file_ids, scanned_count = set(), 0
        for pattern in patterns:
            yield pattern, None
            for match in self._match_pattern(pattern):
                if isinstance(match, File):
                    file_ids.add(match.file_id)
                yield pattern, None if isinstance(match, str) and not is_output_path(match) else match
                _check_dataset_limits(pattern, len(file_ids), scanned_count := scanned_count + 1)

    def _match_pattern(self, pattern: str) -> Iterator[File | str | None]:
        """Iterate over the matching files and the searched directories, with a None for each other searched name."""
        if file := self._find_file(pattern):
            return iter([file])
        if _WILDCARD.search(pattern) and not self.is_directory(pattern):
            return self._iterate_glob(pattern)
        # An iterator of `_scan_range` does not survive a change of any output, and the search may pause.
        return _scan_in_batches(
            lambda start, end, limit: list(itertools.islice(self._scan_range(start, end), limit)), *_get_range(pattern)
        )

    def _iterate_glob(self, pattern: str) -> Iterator[File | str | None]:
        for match in _GlobSearch(self._scan_range, pattern).iterate_matches():
            if isinstance(match, File):
                check_glob_match(pattern, match.path)
            yield match


class _GlobSearch:
    """`*` stays within one name, `**` spans any number of directories, and an existing directory is literal.

    The search is depth-first and reads ahead, so that neighbouring directories share one query.
    """

    def __init__(self, scan_range: Callable[[str, str], Iterator[File]], pattern: str) -> None:
        self._scan_range = scan_range
        self._root = _WILDCARD.split(pattern)[0].rpartition("/")[0]
        self._components = pattern.removeprefix(self._root).split("/")[1:]
        self._prefixes = [_WILDCARD.split(component)[0] for component in self._components]
        self._regexes = [re.compile(fnmatch.translate(component)) for component in self._components]
        self._files: list[File] = []
        """All files from `_start` up to `_end`."""
        self._start = self._end = ""
        self._used_indexes: set[int] = set()

    def _find_first_file(self, start: str, end: str) -> File | None:
        if not self._start <= start < self._end:
            # The read-ahead grows only while the search uses most of it.
            limit, root_end = min(2 * len(self._used_indexes) + 1, _MAX_BATCH_LENGTH), _get_range(self._root)[1]
            files = list(itertools.islice(self._scan_range(start, root_end), limit))
            # `**` returns to the start of a directory, so a continuation keeps the earlier files.
            if start != self._end or len(self._files) > _MAX_BATCH_LENGTH:
                self._start, self._files, self._used_indexes = start, [], set()
            self._files += files
            self._end = _get_successor(files[-1].path) if len(files) == limit else root_end
        self._used_indexes.add(index := bisect.bisect_left(self._files, start, key=_get_path))
        return self._files[index] if index < len(self._files) and self._files[index].path < end else None

    def iterate_matches(self) -> Iterator[File | str | None]:
        # Each entry has a directory, the index of the component for its names, and the path to continue from.
        pending, last_index = [(self._root, 0, "")], len(self._components) - 1
        while pending:
            directory, index, start = pending.pop()
            is_recursive = index <= last_index and self._components[index] == "**"
            if not start:
                yield directory
                if index + is_recursive > last_index:
                    start, end = _get_range(directory)
                    while file := self._find_first_file(start, end):
                        yield file
                        start = _get_successor(file.path)
                    continue
                literal_path = f"{directory}/{self._components[index]}"
                if index < last_index and self._find_first_file(*_get_range(literal_path)):
                    pending.append((literal_path, index + 1, ""))
                    continue
                if is_recursive:
                    pending.append((directory, index + 1, ""))
            prefix, name_offset = f"{directory}/{self._prefixes[index]}", len(directory) + 1
            if not (file := self._find_first_file(start or prefix, prefix + _MAX_CHARACTER)):
                continue
            if (name_end := file.path.find("/", name_offset)) < 0:
                pending.append((directory, index, _get_successor(file.path)))
                yield file if index == last_index and self._regexes[index].match(file.path, name_offset) else None
                continue
            pending.append((directory, index, _get_range(child := file.path[:name_end])[1]))
            if self._regexes[index].match(child, name_offset):
                pending.append((child, index + (not is_recursive), ""))
            else:
                yield None
