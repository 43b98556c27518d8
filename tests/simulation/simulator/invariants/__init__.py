"""The promises as invariants over the ground truth: the disks, the tape reads, the log and what clients were told."""


class InvariantError(AssertionError):
    def __init__(self, invariant, message):
        super().__init__(f"{invariant}: {message}")
        self.invariant = invariant
