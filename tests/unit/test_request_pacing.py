import asyncio
import functools
import time

from costage.transfer.pacing import RequestPacer

RATE = 1e6
REPLY_SIZE = 40_000


def test_requests_leave_in_deadline_order_and_no_faster_than_the_rate():
    send_times = {}

    async def send_requests():
        pacer, is_finished = RequestPacer(), asyncio.Event()
        assert not pacer.is_active
        pacer.rate = RATE
        assert pacer.is_active

        def send_request(deadline):
            send_times[deadline] = time.monotonic()
            if len(send_times) == 5:
                is_finished.set()
            return REPLY_SIZE

        for deadline in (3, 0, 4, 1, 2):
            pacer.add_request(deadline, functools.partial(send_request, deadline))
        await is_finished.wait()

    start_time = time.monotonic()
    asyncio.run(send_requests())
    assert list(send_times) == [0, 1, 2, 3, 4]
    assert send_times[4] - start_time > 3.5 * REPLY_SIZE / RATE
