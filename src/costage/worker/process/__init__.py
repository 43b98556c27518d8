"""The processes of a task: its command lines, their reaper, and those that outlast them."""
