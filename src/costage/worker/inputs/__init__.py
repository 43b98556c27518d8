"""What a supervisor provides for its tasks' reads: the mount, the `root://` server and tokens."""
