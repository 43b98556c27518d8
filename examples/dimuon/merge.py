"""Add the tasks' histograms where ROOT's hadd is not installed: merge.py TARGET SOURCE..."""

import sys

import uproot

histograms = [uproot.open(path)["mass"].to_numpy() for path in sys.argv[2:]]
with uproot.recreate(sys.argv[1]) as file:
    file["mass"] = sum(counts for counts, _ in histograms), histograms[0][1]
