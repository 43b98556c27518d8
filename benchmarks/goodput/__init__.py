"""The main benchmark: on-rate goodput of a seeded workload. See docs/goodput-benchmark.md."""
