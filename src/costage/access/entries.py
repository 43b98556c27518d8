"""File attributes that the mount and the gateway derive from an entry."""

from costage.protocol.api.user_api import Entry

_DEFAULT_MODIFICATION_TIME = 946684800.0
"""2000-01-01, for entries without a time. Synchronization tools need a constant one, and tar warns about 0."""


def get_modification_time(entry: Entry) -> float:
    return entry.saved_at or entry.imported_at or _DEFAULT_MODIFICATION_TIME


def get_change_time(entry: Entry) -> float:
    """Return when the entry's path got its content. Unlike a file's modification time, a rename advances it."""
    return entry.renamed_at or get_modification_time(entry)


def get_version(entry: Entry) -> str:
    """Return a value that changes whenever the content at the entry's path does."""
    return (
        "directory"
        if entry.is_directory
        else f"{entry.checksum}-{entry.size}-{entry.saved_at or _DEFAULT_MODIFICATION_TIME}"
    )
