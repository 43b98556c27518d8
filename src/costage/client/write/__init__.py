"""Writable files, and their saves at two sites."""
