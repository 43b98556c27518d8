"""The failure of a share."""

LOSS_CODES = ("workers_lost", "terminated", "mount_failed")
"""Failures of a task that its command did not cause."""


class ShareError(Exception):
    """`reason_code` and the message become the job's."""

    def __init__(self, reason_code: str, message: str) -> None:
        super().__init__(message)
        self.reason_code = reason_code
