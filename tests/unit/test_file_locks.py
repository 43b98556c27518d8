"""The broker's leases of file locks."""

from unittest.mock import Mock

from costage.broker.names.file_locks import FileLocks
from costage.model.identity import Identity
from costage.protocol.api.locks import LOCK_LEASE_DURATION, PathLock
from costage.protocol.api.user_api import UpdateLocks

PATH = "/outputs/demo/lock"
FIRST_LOCK, SECOND_LOCK = (PathLock(PATH, owner_id, 0, 9, True, True) for owner_id in (1, 2))
OWNER = Identity("demo", ("storage.read:/",))


def create_locked_table():
    table = FileLocks(Mock(), 0, is_new_cluster=True)
    assert table.update_locks(0, OWNER, UpdateLocks(1, 5, [], [], FIRST_LOCK)).is_granted
    return table


def request_second_lock(table, now, identity=OWNER):
    table.handle_tick(now)
    return table.update_locks(now, identity, UpdateLocks(2, 0, [], [], SECOND_LOCK))


def test_lock_excludes_until_its_renewed_lease_expires():
    table = create_locked_table()
    table.update_locks(10, OWNER, UpdateLocks(1, 6, [FIRST_LOCK], []))
    assert request_second_lock(table, 9 + LOCK_LEASE_DURATION).conflict == FIRST_LOCK
    assert request_second_lock(table, now := 11 + LOCK_LEASE_DURATION).is_granted
    assert table.update_locks(now, OWNER, UpdateLocks(1, 7, [FIRST_LOCK], [])).lost_paths == (PATH,)


def test_late_request_releases_no_lock():
    table = create_locked_table()
    table.update_locks(1, OWNER, UpdateLocks(1, 4, [], []))
    assert not request_second_lock(table, 1).is_granted
    table.update_locks(1, OWNER, UpdateLocks(1, 6, [], []))
    assert request_second_lock(table, 1).is_granted


def test_new_broker_grants_nothing_until_holders_could_reclaim_their_locks():
    table = FileLocks(Mock(), 0, is_new_cluster=False)
    reply = request_second_lock(table, 1)
    assert not (reply.is_granted or reply.conflict)
    assert not table.update_locks(10, OWNER, UpdateLocks(1, 6, [FIRST_LOCK], [])).lost_paths
    assert request_second_lock(table, LOCK_LEASE_DURATION + 1).conflict == FIRST_LOCK


def test_locks_of_different_users_do_not_conflict():
    reader = Identity("other", OWNER.scopes, shared_paths=(PATH,))
    assert request_second_lock(create_locked_table(), 1, reader).is_granted
