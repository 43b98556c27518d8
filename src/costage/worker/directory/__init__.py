"""The working directory of a task: its private copy, its changes, and their return or publication."""
