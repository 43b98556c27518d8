# Replacing disks dropped labels

**Found by.** A model that tested the operator's tools.

**How it showed.** After every disk was replaced, a restore lost all six names.

**Cause.** A rebuilt piece got no label, since no replica record changed.

**Fix.** Each copy of an output first gives its destination the latest label of its sources. A server accepts a label
before its piece.

**Test.** `tests/unit/test_fills.py`: `test_fills_and_repairs_carry_the_latest_label`.

**Cost.** Two round trips for each copy of an output.
