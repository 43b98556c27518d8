"""Finds the recorded outputs of which no server lists a piece. Their markers and tombstones may have expired."""

from collections.abc import Iterable

import numpy as np

from costage.model.file_table import FileTable


class AbsentOutputs:
    def __init__(self, files: FileTable) -> None:
        content_ids, file_ids = [np.zeros(0, np.uint64)], [np.zeros(0, np.int64)]
        for columns in files.iterate_columns():
            content_ids.append(columns["content_id"][columns["is_durable"]].astype(np.uint64))
            file_ids.append(columns["file_id"][columns["is_durable"]].astype(np.int64))
        self._content_ids, indexes = np.unique(np.concatenate(content_ids), return_index=True)
        self._file_ids = np.concatenate(file_ids)[indexes]
        self._is_absent = np.ones(len(indexes), bool)

    def discard_contents(self, content_ids: Iterable[int]) -> None:
        if len(self._content_ids):
            found_ids = np.fromiter(content_ids, np.uint64)
            indexes = self._content_ids.searchsorted(found_ids)
            self._is_absent[indexes[self._content_ids.take(indexes, mode="clip") == found_ids]] = False

    def list_file_ids(self) -> list[int]:
        return list(map(int, self._file_ids[self._is_absent]))
