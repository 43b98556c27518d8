"""Reads of verified blocks and pages from block servers."""
