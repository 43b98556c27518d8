"""Write simulated muon pairs in the NanoAOD layout, and their calibration: generate_events.py DIRECTORY EVENT_COUNT"""

import json
import sys
from pathlib import Path

import awkward as ak
import numpy as np
import uproot

FILE_COUNT = 5
MOMENTUM_SCALE = 1.04
MASS_RESOLUTION = 0.01
# Mass in GeV, width in GeV and fraction of the events. The remainder is a falling continuum.
RESONANCES = [(1.019, 0.004, 0.02), (3.097, 0, 0.15), (3.686, 0, 0.02), (9.460, 0, 0.06), (91.19, 2.5, 0.15)]


def generate_masses(generator, event_count):
    candidate_count = 2 * event_count + 100
    masses = generator.lognormal(1.5, 1.2, candidate_count)
    selector = generator.random(candidate_count)
    for mass, width, fraction in RESONANCES:
        is_selected = (selector >= 0) & (selector < fraction)
        masses[is_selected] = np.abs(mass + width / 2 * generator.standard_cauchy(is_selected.sum()))
        selector -= fraction
    masses *= generator.normal(1, MASS_RESOLUTION, candidate_count)
    return masses[(masses > 0.5) & (masses < 200)][:event_count]


def generate_muons(generator, event_count):
    eta = generator.uniform(-2.4, 2.4, (event_count, 2))
    phi = generator.uniform(-np.pi, np.pi, (event_count, 2))
    separation = np.cosh(np.diff(eta)) - np.cos(np.diff(phi))
    pt = generate_masses(generator, event_count)[:, None] / np.sqrt(2 * separation) / MOMENTUM_SCALE
    columns = {"pt": np.repeat(pt, 2, axis=1), "eta": eta, "phi": phi, "charge": np.tile([1, -1], (event_count, 1))}
    return ak.zip({name: ak.from_regular(column) for name, column in columns.items()})


if __name__ == "__main__":
    directory, event_count = Path(sys.argv[1]), int(sys.argv[2])
    (directory / "events").mkdir(parents=True, exist_ok=True)
    (directory / "calibration.json").write_text(json.dumps({"momentum_scale": MOMENTUM_SCALE}))
    for index in range(FILE_COUNT):
        muons = generate_muons(np.random.default_rng(index), event_count)
        with uproot.recreate(directory / f"events/{index}.root") as file:
            file.mktree("Events", {"Muon": muons.type.content}).extend({"Muon": muons})
