"""The transport of the control API: its encoding, clients and server."""
