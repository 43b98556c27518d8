"""Cached replicas: their index, space, eviction and creation. It knows no jobs."""
