"""The delta log of the control state: its format, writer, followers and recovery."""
