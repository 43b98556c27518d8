"""Latencies beside slow parts, and the rate of repairs."""
