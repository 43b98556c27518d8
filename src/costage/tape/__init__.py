"""Tape backends."""
