"""Lookups in the tree of archive files and outputs, and the rules for names and access."""
