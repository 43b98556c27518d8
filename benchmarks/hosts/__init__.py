"""Runs a cluster and its benchmarks on any set of hosts. See docs/hosts.md."""
