"""The block server process: stores and serves the pieces on one disk."""
