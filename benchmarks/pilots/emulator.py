"""`python -m benchmarks.pilots.emulator SPOOL INDEX COUNT TASK_TIME` runs every COUNT-th array until its input ends.

Each pilot is a real `PilotSession` on its own TLS connection. Its tasks sleep, and print one line.
"""

import asyncio
import contextlib
import json
import os
import random
import re
import shlex
import sys
import time
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from costage.model.jobs import WorkerUsage
from costage.model.processes import raise_descriptor_limit
from costage.protocol.api import pilot_api as api
from costage.protocol.auth.tls import create_authority_context
from costage.worker.pilot.session import PilotSession

_POLL_INTERVAL = 0.1


class EmulatedPilot:
    def __init__(self, ticket: api.Ticket, rank: int, task_time: float, runs: list[dict]) -> None:
        self._ticket, self._task_time, self._runs = ticket, task_time, runs
        self._session = PilotSession(ticket.attempt_name, rank, os.urandom(8).hex())
        self._channel: aiohttp.ClientWebSocketResponse | None = None
        self._worker_index = 0
        self._has_frame = asyncio.Event()

    async def run(self, http: aiohttp.ClientSession) -> None:
        """Return once the pilot has closed, or the agent has refused it."""
        tasks = [asyncio.create_task(each) for each in (self._receive_frames(http), self._run_tasks())]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()

    async def _receive_frames(self, http: aiohttp.ClientSession) -> None:
        url = f"wss://{self._ticket.address}{api.PILOT_PATH}"
        while True:
            hello = msgspec.json.encode(self._session.build_hello()).decode()
            headers = {"Authorization": f"Bearer {self._ticket.secret}", api.HELLO_HEADER: hello}
            try:
                async with http.ws_connect(url, headers=headers) as self._channel:
                    await self._send_frames()
                    async for message in self._channel:
                        self._session.handle_frame(frame := msgspec.msgpack.decode(message.data, type=api.AgentFrame))
                        self._worker_index = next(iter(frame.thread_counts or [self._worker_index]))
                        self._has_frame.set()
                        await self._send_frames()
            except (aiohttp.ClientError, OSError) as error:
                if getattr(error, "status", 503) < 500:
                    return
            finally:
                self._channel = None
            await asyncio.sleep(random.uniform(0, 1))

    async def _send_frames(self) -> None:
        with contextlib.suppress(OSError):
            while self._channel and (frame := self._session.take_frame()):
                await self._channel.send_bytes(msgspec.msgpack.encode(frame))

    async def _wait_until(self, is_ready: Callable[[], object]) -> None:
        await self._send_frames()
        while not is_ready():
            self._has_frame.clear()
            await self._has_frame.wait()

    async def _send_heartbeats(self) -> None:
        started_at = time.monotonic()
        while True:
            totals = {"wait_time": 0.0, "fault_wait_time": 0.0, "cpu_time": 0.0, "peak_memory_size": 0}
            usage = WorkerUsage(index=self._worker_index, read_size=0, run_time=time.monotonic() - started_at, **totals)
            self._session.record_usages([usage])
            await self._send_frames()
            await asyncio.sleep(api.HEARTBEAT_INTERVAL)

    async def _commit_task(self, index: int, count: int) -> None:
        await self._wait_until(lambda: self._session.acknowledged_count >= count)
        self._session.add_event(api.TaskEnded(api.ShareResult(index)))
        await self._send_frames()

    async def _run_tasks(self) -> None:
        session, ended_at = self._session, None
        await self._wait_until(lambda: session.has_launch)
        heartbeats = asyncio.create_task(self._send_heartbeats())
        try:
            async with asyncio.TaskGroup() as commits:
                while session.get_next_task(self._worker_index) or session.expects_tasks():
                    await self._wait_until(
                        lambda: session.get_next_task(self._worker_index) or not session.expects_tasks()
                    )
                    if task := session.start_task(self._worker_index):
                        run = {"attempt": self._ticket.attempt_name, "start": time.time(), "previous_end": ended_at}
                        await self._send_frames()
                        await asyncio.sleep(random.uniform(0.8, 1.2) * self._task_time)
                        self._runs.append(run | {"end": (ended_at := time.time())})
                        session.add_event(api.LogWritten(task.index, "stdout", f"{task.index} {ended_at}\n".encode()))
                        session.add_event(api.TaskExited(task.index))
                        commits.create_task(
                            self._commit_task(task.index, session.add_event(api.TaskSucceeded(task.index)))
                        )
            count = session.add_event(api.PilotClosed([]))
            await self._wait_until(lambda: session.acknowledged_count >= count)
        finally:
            heartbeats.cancel()


async def run_array(script_path: Path, task_time: float, runs: list[dict]) -> None:
    script, rows_path = script_path.read_text(), script_path.with_suffix(".rows")
    ticket = msgspec.json.decode(shlex.split(re.search(f"{api.TICKET_VARIABLE}=(.*)", script)[1])[0], type=api.Ticket)
    first_rank, rows = int(re.search(r"\$\(\((\d+)", script)[1]), rows_path.read_text().splitlines(keepends=True)
    connector = aiohttp.TCPConnector(limit=0, ssl=create_authority_context(ticket.authority))
    async with aiohttp.ClientSession(connector=connector) as http:
        pilots = (EmulatedPilot(ticket, first_rank + index, task_time, runs) for index in range(len(rows)))
        tasks = {asyncio.create_task(pilot.run(http)): index for index, pilot in enumerate(pilots)}
        while tasks:
            await asyncio.sleep(2 * _POLL_INTERVAL)
            for path in script_path.parent.glob(f"{script_path.stem}_*.cancelled"):
                path.unlink()
                for task in (task for task, index in tasks.items() if path.stem.endswith(f"_{index}")):
                    task.cancel()
            if ended_tasks := [task for task in tasks if task.done()]:
                for task in ended_tasks:
                    index, state = tasks.pop(task), "CANCELLED" if task.cancelled() else task.result() or "COMPLETED"
                    rows[index] = rows[index].replace("RUNNING", state)
                rows_path.with_suffix(".new").write_text("".join(rows))
                rows_path.with_suffix(".new").replace(rows_path)


async def run_arrays(spool: Path, index: int, count: int, task_time: float) -> None:
    runs, seen_paths = [], set()
    input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    async with asyncio.TaskGroup() as tasks:
        while not input_end.done():
            for path in set(spool.glob("*.script")) - seen_paths:
                seen_paths.add(path)
                if int(path.stem) % count == index:
                    tasks.create_task(run_array(path, task_time, runs))
            await asyncio.sleep(_POLL_INTERVAL)
    print(json.dumps(runs))


if __name__ == "__main__":
    raise_descriptor_limit()
    uvloop.run(run_arrays(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])))
