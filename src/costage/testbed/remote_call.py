"""Calling a Python function in a new interpreter, and returning its result or exception."""

import os
import pickle
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import Generic, TypeVar, cast

import cloudpickle

from costage.model.errors import CostageError

ResultT = TypeVar("ResultT")


class RemoteCall(Generic[ResultT]):
    """A running call. Its `process` inherits standard output and standard error, and can be signalled."""

    def __init__(self, start_command: Callable[..., subprocess.Popen[str]], function: Callable[[], ResultT]) -> None:
        self._outcome_file = tempfile.TemporaryFile()  # noqa: SIM115
        self._outcome = b""
        with tempfile.TemporaryFile() as call_file:
            pickle.dump([os.path.abspath(path) for path in sys.path], call_file)
            cloudpickle.dump(function, call_file)
            call_file.seek(0)
            descriptor = self._outcome_file.fileno()
            command = [sys.executable, "-P", "-m", __name__, str(descriptor)]
            self.process = start_command(command, stdin=call_file, pass_fds=[descriptor])

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait_for_result(self, timeout: float | None = None) -> ResultT:
        """Return the function's result or raise its exception. After `subprocess.TimeoutExpired` it still runs."""
        exit_status = self.process.wait(timeout)
        if not self._outcome_file.closed:
            with self._outcome_file:
                self._outcome_file.seek(0)
                self._outcome = self._outcome_file.read()
        if not self._outcome:
            raise CostageError(f"the function's process exited with status {exit_status} and returned nothing")
        result, error = pickle.loads(self._outcome)
        if error is not None:
            raise error
        return cast(ResultT, result)


def _run_call(outcome_descriptor: int) -> None:
    sys.path[:] = pickle.load(sys.stdin.buffer)
    try:
        outcome = cloudpickle.dumps((pickle.load(sys.stdin.buffer)(), None))
    except Exception as error:
        error.add_note(f"Raised at site {os.environ.get('COSTAGE_SITE')}:\n{traceback.format_exc()}")
        outcome = cloudpickle.dumps((None, error))
    with open(outcome_descriptor, "wb") as file:
        file.write(outcome)


if __name__ == "__main__":
    _run_call(int(sys.argv[1]))
