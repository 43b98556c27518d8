"""The site's jobs: their state machine, their directories and the compute backends."""
