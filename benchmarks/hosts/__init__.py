"""Runs a cluster and its benchmarks on any set of hosts. See docs/benchmarks.md."""
