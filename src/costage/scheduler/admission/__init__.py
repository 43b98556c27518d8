"""Decides which jobs are staged and started, and books their resources. See docs/scheduling.md."""
