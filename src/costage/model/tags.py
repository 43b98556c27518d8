"""Moved to `costage.model.striping`."""

from costage.model.striping.tags import *  # noqa: F403
