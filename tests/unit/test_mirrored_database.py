from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from costage.model.errors import UnavailableError
from costage.store.database import MirroredDatabase


def test_threads_never_use_different_files_after_a_removal(tmp_path):
    handle_corruption = mock.Mock()
    database = MirroredDatabase(tmp_path / "index.sqlite", "CREATE TABLE IF NOT EXISTS files (path)", handle_corruption)

    def insert_row():
        database.run_transaction(lambda connection: connection.execute("INSERT INTO files VALUES ('/a')"))

    assert database.run_query("SELECT * FROM files", ()) == []
    for path in tmp_path.iterdir():
        path.unlink()
    with ThreadPoolExecutor(1) as executor:
        with pytest.raises(UnavailableError, match="removed or replaced"):
            executor.submit(insert_row).result()
        handle_corruption.assert_called_once()
        database.discard_files()
        executor.submit(insert_row).result()
    assert database.run_query("SELECT * FROM files", ()) == [("/a",)]
