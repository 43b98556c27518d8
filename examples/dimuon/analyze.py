"""One worker: histogram the mass of the muon pairs in its share of the files, into histogram.root."""

import os
from pathlib import Path

import numpy as np
import uproot

edges = np.geomspace(0.5, 200, 801)
counts = np.zeros(len(edges) - 1)
paths = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()

for events in uproot.iterate({f"costage://{path}": "Events" for path in paths}, cut="nMuon == 2"):
    pairs = events[events.Muon_charge[:, 0] != events.Muon_charge[:, 1]]
    pt, eta, phi = (pairs[f"Muon_{name}"].to_numpy() for name in ("pt", "eta", "phi"))
    separation = np.cosh(eta[:, 0] - eta[:, 1]) - np.cos(phi[:, 0] - phi[:, 1])
    counts += np.histogram(np.sqrt(2 * pt.prod(axis=1) * separation), edges)[0]

with uproot.recreate("histogram.root") as file:
    file["mass"] = counts, edges
