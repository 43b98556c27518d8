"""The request with which an agent has cold files recalled for a reader without a reservation."""

import msgspec

from costage.protocol.rpc.base import ChangeRequest


class StagingEstimate(msgspec.Struct, frozen=True):
    wait_reason: str
    """Empty if the file has a sealed replica on reachable servers."""
    estimated_wait: float | None = None


class StageFiles(ChangeRequest[list[StagingEstimate]], frozen=True):
    """Sent with the reader's token, and repeated every few seconds while the reader waits.

    The reply follows the order of `file_ids`. Raises QuotaExceededError past the user's recall quota.
    """

    file_ids: tuple[int, ...]
    site: str | None
    """The reader's site."""
    should_copy: bool = False
    """Instead of recalling cold files, copy cached ones to `site`. A file that is being copied gets a `wait_reason`."""

    def list_subjects(self) -> list[str]:
        return []

    def needs_receipt(self) -> bool:
        return False
