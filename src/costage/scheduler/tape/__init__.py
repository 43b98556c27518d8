"""Decides which files are recalled, in which order and by which mover."""
