"""The failure of a share."""

from collections.abc import Iterable


class ShareError(Exception):
    """`reason_code` and the message become the job's."""

    def __init__(self, reason_code: str, message: str) -> None:
        super().__init__(message)
        self.reason_code = reason_code


class OverwriteError(ShareError):
    def __init__(self, reason: str, overwritten_tasks: Iterable[int] = ()) -> None:
        super().__init__("output_overwritten", reason)
        self.overwritten_tasks = tuple(sorted(overwritten_tasks))
