"""Verified block reads and striped writes, shared by clients, movers and block servers."""
