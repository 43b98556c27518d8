"""Prometheus metrics and the status page. Any agent serves both for the whole cluster."""
