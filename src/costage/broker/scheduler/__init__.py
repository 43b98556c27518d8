"""Joint scheduling of tape, cache space, bandwidth and compute slots. Sans-I/O; see docs/scheduling.md."""
