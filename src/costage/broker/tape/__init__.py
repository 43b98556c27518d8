"""What the broker does about changes and faults of the archive."""
