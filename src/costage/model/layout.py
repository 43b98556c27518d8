"""Moved to `costage.model.striping`."""

from costage.model.striping.domains import *  # noqa: F403
from costage.model.striping.geometry import *  # noqa: F403
