"""Writes of outputs to tape, and what the broker does about changes and faults of the archive."""
