"""Input files: one scan detector, one buffer and one memory budget for every interface."""
