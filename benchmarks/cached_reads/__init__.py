"""Cached reads from costage, from XCache and from a raw socket, on loopback."""
