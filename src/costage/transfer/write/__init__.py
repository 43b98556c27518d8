"""Writes of replicas to block servers."""
