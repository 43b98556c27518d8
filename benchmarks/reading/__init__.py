"""Benchmarks of the client's read path under slow servers, slow links and load."""
