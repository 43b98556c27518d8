"""The catalog: its segments, their index, and the import of dumps."""
