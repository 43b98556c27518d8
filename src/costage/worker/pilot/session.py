"""The sans-I/O state machine of a pilot: its workers' tasks, and its side of the numbered streams."""

import itertools
from collections import deque

from costage.model.jobs import WorkerUsage
from costage.protocol.api.pilot_api import (
    MAX_FRAME_SIZE,
    PILOT_VERSION,
    AgentFrame,
    AssignTask,
    DismissPilot,
    Event,
    Hello,
    LogWritten,
    PilotClosed,
    PilotDraining,
    PilotFrame,
    Share,
    StopPilot,
    TaskReturned,
    TaskStarted,
    WithdrawTask,
)

LOG_WINDOW_SIZE = MAX_FRAME_SIZE // 4
"""The log data that may await its acknowledgement. The rest waits on the node's disk."""
_MAX_FRAME_EVENT_COUNT = 256


class PilotSession:
    def __init__(self, attempt_name: str, rank: int, instance_id: str) -> None:
        self._identity = attempt_name, rank, instance_id
        self.has_launch = False
        self.acknowledged_count = 0
        self._events: deque[Event] = deque()
        """Those from `acknowledged_count` on."""
        self._sent_count = 0
        self._log_size = 0
        self._command_count = 0
        self._queues: dict[int, deque[Share]] = {}
        """By worker index, the tasks that have not started."""
        self._usages: list[WorkerUsage] | None = None
        self._report_numbers, self._heartbeat_period = itertools.count(), 1
        self._gateway_count = self._sent_gateway_count = 0
        self._is_dismissed = self._is_draining = False
        self.is_stopping = self.has_job_ended = False
        self.is_closed = False

    def build_hello(self) -> Hello:
        """Begin a connection. Whatever the previous one has not delivered is sent again."""
        self._sent_count, self._sent_gateway_count = self.acknowledged_count, 0
        return Hello(PILOT_VERSION, *self._identity, self.acknowledged_count, self._command_count, self.has_launch)

    def handle_frame(self, frame: AgentFrame) -> None:
        self.has_launch |= frame.launch is not None
        if frame.settings:
            self._gateway_count = len(frame.settings.gateway_names)
            self._heartbeat_period = frame.settings.heartbeat_period
        while self.acknowledged_count < frame.event_count:
            self.acknowledged_count += 1
            if isinstance(event := self._events.popleft(), LogWritten):
                self._log_size -= len(event.data)
        self._sent_count = max(self._sent_count, self.acknowledged_count)
        if frame.first_index > self._command_count:
            return  # The agent built it for an earlier connection, and a whole one follows.
        tasks = {task.index: task for task in frame.tasks}
        for command in frame.commands[self._command_count - frame.first_index :]:
            self._command_count += 1
            match command:
                case AssignTask(index, _) if self._is_draining:
                    self.add_event(TaskReturned(index))
                case AssignTask(index, worker_index):
                    self._queues.setdefault(worker_index, deque()).append(tasks[index])
                case WithdrawTask(index):
                    self._return_tasks(index)
                case DismissPilot():
                    self._is_dismissed = True
                case StopPilot():
                    self.has_job_ended = command.has_job_ended
                    self.stop_tasks()

    def _return_tasks(self, index: int | None = None) -> None:
        for queue in self._queues.values():
            for task in [task for task in queue if index in (None, task.index)]:
                queue.remove(task)
                self.add_event(TaskReturned(task.index))

    def add_event(self, event: Event) -> int:
        """Return the `acknowledged_count` from which the event is durable."""
        if not self.is_closed:
            self._events.append(event)
            self._log_size += len(event.data) if isinstance(event, LogWritten) else 0
            self.is_closed = isinstance(event, PilotClosed)
        return self.acknowledged_count + len(self._events)

    def has_log_room(self) -> bool:
        return self._log_size < LOG_WINDOW_SIZE

    def record_usages(self, usages: list[WorkerUsage]) -> None:
        """Call it every `HEARTBEAT_INTERVAL`."""
        if next(self._report_numbers) % self._heartbeat_period == 0:
            self._usages = usages

    def take_frame(self) -> PilotFrame | None:
        offset = self._sent_count - self.acknowledged_count
        events = list(itertools.islice(self._events, offset, offset + _MAX_FRAME_EVENT_COUNT))
        if not events and self._usages is None and self._gateway_count == self._sent_gateway_count:
            return None
        frame = PilotFrame(self._sent_count, events, self._usages, self._gateway_count)
        self._sent_count += len(events)
        self._usages, self._sent_gateway_count = None, self._gateway_count
        return frame

    def get_next_task(self, worker_index: int) -> Share | None:
        return queue[0] if (queue := self._queues.get(worker_index)) else None

    def find_task_after(self, worker_index: int, task: Share) -> Share | None:
        return next((each for each in self._queues.get(worker_index, ()) if each is not task), None)

    def start_task(self, worker_index: int) -> Share | None:
        if task := self.get_next_task(worker_index):
            self._queues[worker_index].popleft()
            self.add_event(TaskStarted(task.index))
        return task

    def expects_tasks(self) -> bool:
        return not (self._is_dismissed or self._is_draining)

    def drain_tasks(self) -> None:
        """Start no further task. The agent gives the remaining ones to other pilots."""
        if not self._is_draining:
            self._is_draining = True
            self.add_event(PilotDraining())
            self._return_tasks()

    def stop_tasks(self) -> None:
        self.is_stopping = True
        self.drain_tasks()
