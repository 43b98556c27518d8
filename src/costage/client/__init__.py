"""The client library: files, outputs and jobs."""
