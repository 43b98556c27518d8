"""The block protocol: its frames and management requests."""
