"""Searches for a dataset's files that run in slices, so that one user's glob delays no other request.

A search is valid, also after it has finished, until the catalog or an output that it may select changes.
"""

import itertools
from collections.abc import Callable, Iterator

from costage.model.errors import CostageError, UnavailableError
from costage.model.records import FileInfo, Output

SLICE_NAME_COUNT = 250
"""About 2 ms of a search."""
_MAX_SEARCH_COUNT = 12
_MAX_RESTART_COUNT = 2
"""A search that changes have outdated more often runs without a pause, since it might never finish."""

Match = FileInfo | Output | str
"""A file, or a searched directory of outputs."""
Step = tuple[str, Match | None]
"""A pattern, and a match, or None for another searched name. Each pattern starts with None."""


class DatasetSearch:
    def __init__(self, steps: Iterator[Step], output_prefix: str | None, restart_count: int) -> None:
        self.output_prefix, self.restart_count = output_prefix, restart_count
        self.is_outdated = False
        self.is_finished = False
        self.name_count = 0
        self._steps = steps
        self._pattern = ""
        self._matches: dict[str, list[Match]] = {}
        self.error: CostageError | None = None

    def run_slice(self, name_count: int | None = SLICE_NAME_COUNT) -> None:
        """With a `name_count` of None, finish the search."""
        previous_count = self.name_count
        try:
            for pattern, file in itertools.islice(self._steps, name_count):
                self._pattern, self.name_count = pattern, self.name_count + 1
                if file:
                    self._matches.setdefault(pattern, []).append(file)
        except CostageError as error:
            self.error = error
        self.is_finished = self.name_count - previous_count != name_count

    def iterate_matches(self, pattern: str) -> Iterator[Match]:
        """The search's error follows the matches, whose refusal may have to hide the file that it names."""
        yield from self._matches.get(pattern, ())
        if self.error and pattern == self._pattern:
            raise type(self.error)(*self.error.args)


class SearchPendingError(UnavailableError):
    """Each repetition of the request continues `search`. So can the caller, with `run_slice`."""

    def __init__(self, search: DatasetSearch) -> None:
        super().__init__(f"the search for the dataset's files has passed {search.name_count} names")
        self.search = search


class DatasetSearches:
    def __init__(self) -> None:
        self.max_name_count: int | None = None
        """The names that a call with `may_pause` searches."""
        self._searches: dict[tuple[str, ...], DatasetSearch] = {}
        """Those that needed several calls, the least recently used first."""
        self._version: object = None

    def handle_output_change(self, path: str) -> None:
        for search in self._searches.values():
            search.is_outdated |= search.output_prefix is not None and path.startswith(search.output_prefix)

    def get_result(
        self,
        version: object,
        patterns: tuple[str, ...],
        output_prefix: str | None,
        iterate_steps: Callable[[tuple[str, ...]], Iterator[Step]],
        may_pause: bool,
    ) -> DatasetSearch:
        """Return the finished search, or raise UnavailableError. A new `version` outdates all searches.

        The path of each output that `patterns` may select starts with `output_prefix`.
        """
        for search in self._searches.values():
            search.is_outdated |= version is not self._version
        self._version = version
        known_search = self._searches.pop(patterns, None)
        if known_search and not known_search.is_outdated:
            search = known_search
        else:
            restart_count = known_search.restart_count + 1 if known_search else 0
            search = DatasetSearch(iterate_steps(patterns), output_prefix, restart_count)
        if not search.is_finished:
            search.run_slice(self.max_name_count if may_pause and search.restart_count <= _MAX_RESTART_COUNT else None)
        if isinstance(search.error, UnavailableError):
            raise search.error
        if known_search or not search.is_finished:
            self._searches[patterns] = search
            if len(self._searches) > _MAX_SEARCH_COUNT:
                del self._searches[next(iter(self._searches))]
        if not search.is_finished:
            raise SearchPendingError(search)
        search.restart_count = -1
        return search
