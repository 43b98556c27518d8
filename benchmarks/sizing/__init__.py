"""Days of a full-size cluster under the real scheduler, in virtual time. See docs/sizing.md."""
