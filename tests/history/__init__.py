"""The history checker: load, random faults, and checks of the record. See docs/guarantees.md."""
