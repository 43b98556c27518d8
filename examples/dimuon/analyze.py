"""One task: histogram the mass of the muon pairs in its files, into histogram.root: analyze.py CALIBRATION"""

import json
import os
import sys
from pathlib import Path

import numpy as np
import uproot

import costage

EDGES = np.geomspace(0.5, 200, 801)


def count_masses(urls, momentum_scale=1.0):
    counts = np.zeros(len(EDGES) - 1)
    for events in uproot.iterate(dict.fromkeys(urls, "Events"), filter_name="*Muon*", step_size="20 MB"):
        pairs = events[events.nMuon == 2]
        pairs = pairs[pairs.Muon_charge[:, 0] != pairs.Muon_charge[:, 1]]
        pt, eta, phi = (pairs[f"Muon_{name}"].to_numpy() for name in ("pt", "eta", "phi"))
        separation = np.cosh(eta[:, 0] - eta[:, 1]) - np.cos(phi[:, 0] - phi[:, 1])
        counts += np.histogram(momentum_scale * np.sqrt(2 * pt.prod(axis=1) * separation), EDGES)[0]
    return counts


if __name__ == "__main__":
    paths = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    with costage.open(sys.argv[1]) as file:
        momentum_scale = json.load(file)["momentum_scale"]
    with uproot.recreate("histogram.root") as file:
        file["mass"] = count_masses([f"costage://{path}" for path in paths], momentum_scale), EDGES
