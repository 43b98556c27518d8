"""Searches of the archive's names that run in slices, so that one user's glob delays no other request.

Unlike outputs, these names change only with the catalog, so a search can pause and its result can be kept.
"""

import itertools
from collections.abc import Callable, Iterator

from costage.model.errors import CostageError, UnavailableError
from costage.model.records import FileInfo

SLICE_NAME_COUNT = 250
"""About 2 ms of a search."""
_MAX_SEARCH_COUNT = 12

Step = tuple[str, FileInfo | None]
"""A pattern, and a file that it matches, or None for another searched name. Each pattern starts with None."""


class ArchiveSearch:
    def __init__(self, steps: Iterator[Step]) -> None:
        self.is_finished = False
        self.name_count = 0
        self._steps = steps
        self._pattern = ""
        self._matches: dict[str, list[FileInfo]] = {}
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

    def iterate_matches(self, pattern: str) -> Iterator[FileInfo]:
        """The search's error follows the matches, whose refusal may have to hide the file that it names."""
        yield from self._matches.get(pattern, ())
        if self.error and pattern == self._pattern:
            raise type(self.error)(*self.error.args)


class SearchPendingError(UnavailableError):
    """Each repetition of the request continues `search`. So can the caller, with `run_slice`."""

    def __init__(self, search: ArchiveSearch) -> None:
        super().__init__(f"the search for the dataset's files has passed {search.name_count} names")
        self.search = search


class ArchiveSearches:
    def __init__(self) -> None:
        self.max_name_count: int | None = None
        """The names that a call with `may_pause` searches."""
        self._searches: dict[tuple[str, ...], ArchiveSearch] = {}
        """Those that needed several calls, the least recently used first."""
        self._version: object = None

    def get_result(
        self,
        version: object,
        patterns: tuple[str, ...],
        iterate_steps: Callable[[tuple[str, ...]], Iterator[Step]],
        may_pause: bool,
    ) -> ArchiveSearch:
        """Return the finished search, or raise UnavailableError. A new `version` discards all searches."""
        if version is not self._version:
            self._version, self._searches = version, {}
        known_search = self._searches.pop(patterns, None)
        search = known_search or ArchiveSearch(iterate_steps(patterns))
        if not search.is_finished:
            search.run_slice(self.max_name_count if may_pause else None)
        if isinstance(search.error, UnavailableError):
            raise search.error
        if known_search or not search.is_finished:
            self._searches[patterns] = search
            if len(self._searches) > _MAX_SEARCH_COUNT:
                del self._searches[next(iter(self._searches))]
        if not search.is_finished:
            raise SearchPendingError(search)
        return search
