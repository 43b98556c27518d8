"""The pieces of one disk, and the order and measurement of its operations."""
