from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.model.config import TapeConfig
from costage.model.records import ClusterMap, FileInfo, RecallCause, ReplicaLocation
from costage.mover import messages
from costage.mover.scheduler import MAX_READ_COUNT, MAX_SENDS_PER_SITE, DriveScheduler
from costage.protocol.api.mover_api import MoverOrders, RecallOrder

EAST, WEST = ReplicaLocation("east", 1, 1), ReplicaLocation("west", 2, 2)
CONFIG = SimpleNamespace(recall_window=1000.0, server_lost_timeout=30.0, tape=TapeConfig("command"))


def create_order(name, size=10, destination=EAST):
    """`name` is the cartridge's letter and the position."""
    file_id = ord(name[0]) * 1000 + int(name[1:])
    return RecallOrder(FileInfo(file_id, name, size, file_id + 7, "adler32:0", name[0], int(name[1:])), destination, 0)


class Shell:
    """Records commands, and answers the drive's on request."""

    def __init__(self, spool_capacity=1000):
        self.now = 0.0
        self.mover = SimpleNamespace(name="mover-0", spool_capacity=spool_capacity)
        self.ledger, self.commands = {}, []
        self.restart({})

    def restart(self, spool_sizes, epoch=0):
        self.scheduler = DriveScheduler(CONFIG, self.mover, epoch, self.ledger.values(), spool_sizes)
        self.drive_command = None

    def execute_commands(self, commands):
        self.commands += commands
        for command in commands:
            if isinstance(command, messages.ReadFile | messages.DeleteSpoolFile):
                self.ledger[command.entry.file.content_id] = command.entry
            if isinstance(command, messages.MountCartridge | messages.CheckDrive | messages.ReadFile):
                assert self.drive_command is None
                self.drive_command = command

    def exchange_report(self, orders, epoch=1):
        report = self.scheduler.build_report(self.now)
        reply = MoverOrders(epoch, orders, ClusterMap({}, {}))
        self.execute_commands(self.scheduler.handle_orders(self.now, report, reply))
        return report

    def send_event(self, event):
        if isinstance(event, messages.DriveEvent):
            self.drive_command = None
        self.execute_commands(self.scheduler.handle_event(self.now, event))

    def advance_time(self, duration):
        self.now += duration
        self.execute_commands(self.scheduler.handle_tick(self.now))

    def run_drive(self, read_count=1000, is_corrupt=False):
        """Complete drive commands until the drive is idle, or has started the read after `read_count` reads."""
        while True:
            match self.drive_command:
                case messages.MountCartridge(cartridge):
                    self.send_event(messages.CartridgeMounted(cartridge))
                case messages.CheckDrive():
                    self.send_event(messages.DriveReady())
                case messages.ReadFile(entry) if read_count:
                    read_count -= 1
                    failure = messages.ReadFailed(entry.file, "mismatch")
                    self.send_event(failure if is_corrupt else messages.ReadSucceeded(entry.file))
                case _:
                    return

    def list_commands(self, command_type):
        return [command for command in self.commands if isinstance(command, command_type)]

    def list_read_paths(self):
        return [command.entry.file.path for command in self.list_commands(messages.ReadFile)]

    def deliver_file(self, order):
        self.exchange_report([order])
        self.run_drive()
        self.send_event(messages.SendSucceeded(order.file))
        self.exchange_report([])


@pytest.fixture
def shell():
    return Shell()


def test_cartridges_are_read_by_urgency_and_files_by_position(shell):
    shell.exchange_report([create_order(name) for name in ("B5", "A2", "B1", "A0", "B3")])
    shell.run_drive()
    assert shell.list_read_paths() == ["B1", "B3", "B5", "A0", "A2"]
    assert len(shell.list_commands(messages.MountCartridge)) == 2


def test_success_is_urgent_only_if_it_completes_a_request_or_the_drive_is_not_reading(shell):
    orders = [replace(create_order(f"A{index}"), requested_at=index // 2) for index in range(4)]
    shell.exchange_report(orders)
    shell.run_drive(read_count=3)
    for order, is_urgent in [(orders[0], False), (orders[1], True)]:
        shell.send_event(messages.SendSucceeded(order.file))
        assert shell.scheduler.has_urgent_report == is_urgent
    shell.exchange_report(orders[2:])
    shell.send_event(messages.SendSucceeded(orders[2].file))
    assert not shell.scheduler.has_urgent_report
    shell.run_drive()
    assert shell.scheduler.has_urgent_report


def test_stream_of_orders_for_one_cartridge_does_not_starve_another(shell):
    orders = [create_order("B0")]
    for position in range(9, 0, -1):
        orders.insert(0, create_order(f"A{position}"))
        shell.exchange_report(orders)
        shell.run_drive(read_count=position < 9)
    assert shell.list_read_paths()[:3] == ["A9", "A8", "B0"]


def test_file_is_sent_only_after_verification_and_while_the_next_is_read(shell):
    orders = [create_order("A0"), create_order("A1")]
    shell.exchange_report(orders)
    shell.run_drive(read_count=0)
    assert not shell.list_commands(messages.SendFile)
    shell.run_drive(read_count=1)
    assert shell.list_commands(messages.SendFile) == [messages.SendFile(orders[0].file, EAST)]
    assert shell.drive_command.entry.file == orders[1].file


def test_failed_and_changed_destinations_cause_no_second_read(shell):
    order = create_order("A0")
    shell.exchange_report([order])
    shell.run_drive()
    shell.send_event(messages.SendFailed(order.file))
    shell.advance_time(1)
    shell.exchange_report([replace(order, destination=None)])
    shell.exchange_report([replace(order, destination=WEST)])
    shell.send_event(messages.SendSucceeded(order.file))
    # The broker has changed the destination again before it receives this result.
    assert shell.exchange_report([order]).results[0].destination == WEST
    assert [send.destination for send in shell.list_commands(messages.SendFile)] == [EAST, EAST, WEST, EAST]
    assert len(shell.list_commands(messages.CancelSend)) == 1
    assert shell.list_read_paths() == ["A0"]
    assert not shell.list_commands(messages.DeleteSpoolFile)


def test_blocked_site_does_not_delay_sends_to_another(shell):
    orders = [create_order(f"A{position}") for position in range(80)] + [create_order("A80", destination=WEST)]
    shell.exchange_report(orders)
    shell.run_drive()
    assert [send.destination for send in shell.list_commands(messages.SendFile)] == [EAST] * MAX_SENDS_PER_SITE + [WEST]


def test_full_spool_blocks_reads_until_the_broker_confirms_a_replica():
    shell, orders = Shell(spool_capacity=15), [create_order("A0"), create_order("A1"), create_order("A2", size=16)]
    shell.exchange_report(orders)
    shell.run_drive()
    shell.send_event(messages.SendSucceeded(orders[0].file))
    shell.run_drive()
    assert shell.list_read_paths() == ["A0"]
    assert "spool_capacity" in shell.exchange_report(orders[1:2]).results[0].error
    shell.run_drive()
    assert shell.list_read_paths() == ["A0", "A1"]


def test_withdrawn_order_stays_in_the_spool_until_the_space_is_needed_or_its_window_ends():
    shell = Shell(spool_capacity=15)
    for names in (["A0"], [], ["A0"], ["A1"]):
        shell.exchange_report([create_order(name) for name in names])
        shell.run_drive()
    assert shell.list_read_paths() == ["A0", "A1"]
    assert [command.entry.file.path for command in shell.list_commands(messages.DeleteSpoolFile)] == ["A0"]
    shell.advance_time(CONFIG.recall_window)
    shell.exchange_report([])
    assert shell.list_commands(messages.DeleteSpoolFile)[-1].entry.file.path == "A1"


def test_repeat_needs_a_cause_or_the_end_of_the_window_also_after_a_restart(shell):
    order = create_order("A0")
    shell.deliver_file(order)
    shell.deliver_file(replace(order, requested_at=1, cause=RecallCause.COPIES_LOST))
    shell.restart({})
    for duration, expected_count in ((999, 2), (2, 3)):
        shell.advance_time(duration)
        shell.exchange_report([replace(order, requested_at=2)])
        shell.run_drive()
        assert len(shell.list_read_paths()) == expected_count
    assert [read.cause for read in shell.list_commands(messages.ReadFile)] == [None, RecallCause.COPIES_LOST, None]


def test_restarts_do_not_reset_the_limit_of_reads(shell):
    order = create_order("A0")
    for _ in range(MAX_READ_COUNT + 2):
        shell.restart({})
        shell.exchange_report([order])
        shell.run_drive(read_count=1, is_corrupt=True)
    assert len(shell.list_commands(messages.DeleteSpoolFile)) == MAX_READ_COUNT
    assert "cannot recall A0" in shell.exchange_report([]).results[0].error
    assert not shell.list_commands(messages.SendFile)


def test_complete_spool_file_is_sent_after_a_restart_with_a_failed_drive(shell):
    orders = [create_order("A0"), create_order("A1"), create_order("A2")]
    shell.exchange_report(orders)
    shell.run_drive(read_count=1)
    shell.restart({orders[0].file.content_id: 10, orders[1].file.content_id: 5})
    shell.advance_time(1)
    shell.send_event(messages.DriveFailed("failed"))
    shell.exchange_report(orders)
    shell.advance_time(1)
    shell.run_drive(read_count=1)
    assert len(shell.list_commands(messages.SendFile)) == 2
    assert len(shell.list_commands(messages.MountCartridge)) == 1
    assert shell.drive_command.entry.file == orders[1].file
    shell.send_event(messages.DriveFailed("failed"))
    assert shell.exchange_report([]).returned_file_ids == (orders[2].file.file_id, orders[1].file.file_id)


@pytest.mark.parametrize("event", [messages.DriveFailed("failed"), messages.DriveStalled("no progress")])
def test_interrupted_read_is_resumed_after_a_transient_drive_failure_and_returned_during_a_stall(shell, event):
    order = create_order("A0")
    shell.exchange_report([order])
    shell.run_drive(read_count=0)
    shell.restart({order.file.content_id: 5})
    shell.exchange_report([order])
    shell.send_event(event)
    is_stalled = isinstance(event, messages.DriveStalled)
    assert bool(shell.exchange_report([order]).returned_file_ids) == is_stalled
    if not is_stalled:
        shell.advance_time(1)
        assert shell.drive_command.needs_mount
        shell.run_drive()
        assert shell.list_commands(messages.SendFile) == [messages.SendFile(order.file, EAST)]


def test_reports_continue_after_those_of_a_process_whose_clock_was_ahead(shell):
    report = shell.scheduler.build_report(0)
    shell.scheduler.handle_orders(0, report, MoverOrders(1, [], ClusterMap({}, {}), latest_sent_at=3600))
    assert shell.scheduler.build_report(1).sent_at > 3600


def test_returned_order_is_not_read_until_the_broker_assigns_it_again(shell):
    order = create_order("A0")
    shell.exchange_report([order])
    shell.send_event(messages.DriveFailed("failed"))
    shell.advance_time(2)
    shell.run_drive()
    assert not shell.list_read_paths()
    assert shell.exchange_report([order]).returned_file_ids == (order.file.file_id,)
    shell.run_drive()
    assert shell.list_read_paths() == ["A0"]


def test_reads_continue_without_the_broker_until_it_may_have_reassigned_them(shell):
    shell.exchange_report([create_order(f"A{position}") for position in range(3)])
    shell.run_drive(read_count=0)
    for _ in range(2):
        shell.advance_time(20)
        shell.run_drive(read_count=1)
    assert shell.list_read_paths() == ["A0", "A1"]


def test_orders_of_an_older_epoch_or_an_overtaken_reply_are_ignored(shell):
    shell.restart({}, epoch=5)
    old_report = shell.exchange_report([create_order("A0")], epoch=4)
    shell.exchange_report([], epoch=5)
    shell.scheduler.handle_orders(0, old_report, MoverOrders(5, [create_order("A1")], ClusterMap({}, {})))
    shell.run_drive()
    assert not shell.list_commands(messages.MountCartridge)


def test_limit_of_reads_holds_across_movers(shell):
    order = replace(create_order("A0"), failed_read_count=1)
    shell.exchange_report([order])
    shell.run_drive(read_count=1, is_corrupt=True)
    shell.send_event(messages.DriveStalled("no progress"))
    assert shell.exchange_report([]).failed_read_counts == {order.file.file_id: 2}
    other_shell = Shell()
    other_shell.exchange_report([replace(order, failed_read_count=2)])
    other_shell.run_drive(is_corrupt=True)
    assert other_shell.list_read_paths() == ["A0"] * (MAX_READ_COUNT - 2)
    assert "cannot recall A0" in other_shell.exchange_report([]).results[0].error


def test_deferred_read_blocks_no_other_file_and_never_fails(shell):
    orders = [create_order("A0"), create_order("A1")]
    shell.exchange_report(orders)
    for _ in range(MAX_READ_COUNT + 1):
        shell.run_drive(read_count=0)
        shell.send_event(messages.ReadDeferred(orders[0].file))
        shell.run_drive()
        shell.advance_time(1)
    assert shell.list_read_paths()[:3] == ["A0", "A1", "A0"]
    assert shell.exchange_report(orders).results == ()


def test_slowly_deferred_reads_hold_neither_the_spool_nor_the_drive():
    shell, orders = Shell(spool_capacity=25), [create_order(name) for name in ("A0", "B0", "C0")]
    for _ in orders:
        shell.exchange_report(orders)
        shell.run_drive(read_count=0)
        shell.advance_time(10)
        shell.send_event(messages.ReadDeferred(shell.drive_command.entry.file))
    assert shell.list_read_paths()[:3] == ["A0", "B0", "C0"]


def test_failed_reads_before_a_repack_do_not_count(shell):
    order = create_order("A0")
    shell.exchange_report([order])
    shell.run_drive(read_count=MAX_READ_COUNT - 1, is_corrupt=True)
    shell.exchange_report([moved_order := replace(order, file=replace(order.file, cartridge="B"))])
    shell.run_drive(read_count=1, is_corrupt=True)
    shell.run_drive()
    assert shell.list_commands(messages.SendFile) == [messages.SendFile(moved_order.file, EAST)]


def test_busy_cartridge_is_skipped_and_retried(shell):
    shell.exchange_report([create_order("A0"), create_order("B0")])
    shell.send_event(messages.CartridgeBusy("A"))
    shell.run_drive()
    shell.advance_time(1)
    shell.run_drive()
    assert shell.list_read_paths() == ["B0", "A0"]


def test_a_pass_does_not_scan_the_orders_for_each_file(shell):
    names = [f"A{position}" for position in range(500)]
    with mock.patch.object(shell.scheduler, "_list_unread", wraps=shell.scheduler._list_unread) as spy:
        shell.exchange_report([create_order(name, size=1) for name in reversed(names)])
        shell.run_drive()
    assert shell.list_read_paths() == names
    assert spy.call_count < 10


def interrupt_read(shell, orders, is_stall):
    """The drive recovers, and the broker assigns the returned orders again."""
    if is_stall:
        shell.send_event(messages.DriveStalled("no progress"))
    shell.send_event(messages.DriveFailed("killed"))
    shell.exchange_report([])
    shell.advance_time(2)
    shell.run_drive(read_count=0)
    shell.exchange_report(orders)
    shell.run_drive(read_count=0)


@pytest.mark.parametrize("is_stall", [True, False])
def test_files_that_interrupt_the_drive_go_last(is_stall):
    shell = Shell(spool_capacity=50)
    shell.exchange_report(orders := [create_order(f"A{index}") for index in range(5)])
    shell.run_drive(read_count=0)
    for _ in range(2 if is_stall else 4):
        interrupt_read(shell, orders, is_stall)
    shell.run_drive(read_count=3)
    assert shell.list_read_paths()[-4:] == ["A2", "A3", "A4", "A0"]
    assert not shell.scheduler.is_suspect_blocking_drive(shell.now)
    shell.exchange_report([*orders, create_order("B0")])
    assert shell.scheduler.is_suspect_blocking_drive(shell.now)


@pytest.mark.parametrize("progress", [0, 1])
def test_partial_files_give_up_their_spool_space_only_if_they_are_stuck(progress):
    shell, spooled_size = Shell(spool_capacity=20), 1
    shell.exchange_report([create_order(name) for name in ("A0", "A1", "B0")])
    for _ in range(8):
        shell.advance_time(1)
        shell.run_drive(read_count=0)
        if isinstance(read := shell.drive_command, messages.ReadFile) and read.entry.file.path != "B0":
            shell.send_event(
                messages.ReadDeferred(read.entry.file, "I/O error", spooled_size := spooled_size + progress)
            )
    assert ("B0" in shell.list_read_paths()) == (not progress)
    assert len(shell.list_commands(messages.DeleteSpoolFile)) == (not progress)


def test_spool_file_outlasts_a_replica_that_lacks_a_piece(shell):
    shell.exchange_report([order := create_order("A0")])
    shell.run_drive()
    shell.send_event(messages.SendSucceeded(order.file, may_lack_pieces=True))
    shell.exchange_report([])
    assert shell.exchange_report([]).spooled_file_ids == ()
    shell.exchange_report([replace(order, destination=WEST, cause=RecallCause.COPIES_LOST)])
    shell.run_drive()
    shell.send_event(messages.SendSucceeded(order.file, may_lack_pieces=True))
    shell.exchange_report([])
    assert (shell.list_read_paths(), shell.list_commands(messages.DeleteSpoolFile)) == (["A0"], [])
    shell.send_event(messages.PiecesWritten(order.file))
    shell.exchange_report([])
    assert [command.entry.is_delivered for command in shell.list_commands(messages.DeleteSpoolFile)] == [True]


def test_retained_spool_file_gives_its_space_to_the_next_order(shell):
    for order in (create_order(name, size=1000) for name in ("A0", "A1")):
        shell.exchange_report([order])
        shell.run_drive()
        shell.send_event(messages.SendSucceeded(order.file, may_lack_pieces=True))
    assert shell.list_read_paths() == ["A0", "A1"]


def test_spool_file_outlasts_a_result_that_the_broker_did_not_accept(shell):
    shell.exchange_report([order := create_order("A0")])
    shell.run_drive()
    shell.send_event(messages.SendSucceeded(order.file))
    reply = MoverOrders(1, [], ClusterMap({}, {}), unsealed_file_ids=frozenset([order.file.file_id]))
    shell.execute_commands(shell.scheduler.handle_orders(shell.now, shell.scheduler.build_report(shell.now), reply))
    shell.exchange_report([replace(order, destination=WEST)])
    assert [command.destination for command in shell.list_commands(messages.SendFile)] == [EAST, WEST]


def test_mover_that_delivers_nothing_says_so_and_returns_a_reassigned_order(shell):
    shell.exchange_report([order := create_order("A0")])
    shell.run_drive(read_count=0)
    shell.send_event(messages.ReadDeferred(order.file, "not mounted"))
    assert not shell.exchange_report([order]).is_archive_unreachable
    shell.now += CONFIG.server_lost_timeout + 1
    assert shell.exchange_report([replace(order, is_reassigned=True)]).is_archive_unreachable
    assert shell.exchange_report([]).returned_file_ids == (order.file.file_id,)
