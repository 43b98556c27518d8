"""Interfaces for unmodified programs, as thin layers on the client."""
