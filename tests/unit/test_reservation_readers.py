"""An agent confirms only the processes that can have no unreported failure."""

from types import SimpleNamespace

from costage.agent.readers import ReservationReaders
from costage.protocol.api.worker_api import WatchReservation


async def test_restart_keeps_silent_processes_and_crashed_gateways_unconfirmed(tmp_path):
    def list_unconfirmed_ids():
        return [reader.reader_id for reader in readers.list_readers(7) if not reader.is_confirmed]

    async def send_watch(reader_id, **options):
        transport = SimpleNamespace(is_closing=lambda: reader_id in closed_ids)
        await readers.record_watch(7, WatchReservation(reader_id=reader_id, **options), transport)

    state = SimpleNamespace(observers=[], job_plans={7: None}, jobs={7: SimpleNamespace(submitted_at=1.5)})
    readers, closed_ids = ReservationReaders(state, tmp_path), set()
    silent_id, exited_id, renewing_id, crashed_gateway_id, finished_gateway_id = range(5)
    for reader_id in range(5):
        await send_watch(reader_id, is_gateway=reader_id >= crashed_gateway_id)
    await send_watch(finished_gateway_id, is_last=True)
    closed_ids |= {exited_id, crashed_gateway_id}
    readers.log_exits()
    readers = ReservationReaders(state, tmp_path)
    assert list_unconfirmed_ids() == [silent_id, renewing_id, crashed_gateway_id]
    await send_watch(renewing_id)
    assert list_unconfirmed_ids() == [silent_id, crashed_gateway_id]
