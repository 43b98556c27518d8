"""Plot the merged histogram as dimuon_mass.png: plot.py FILE_OR_URL"""

import sys

import numpy as np
import uproot
from matplotlib.figure import Figure

LABELS = {r"$\phi$": 1.019, r"$J/\psi$": 3.097, r"$\psi'$": 3.686, r"$\Upsilon$": 9.460, "$Z$": 91.19}

counts, edges = uproot.open(sys.argv[1])["mass"].to_numpy()
centers = np.sqrt(edges[:-1] * edges[1:])

figure = Figure(figsize=(8, 4.5), layout="constrained")
axes = figure.add_subplot(xscale="log", yscale="log", xlabel="Dimuon mass (GeV)", ylabel="Events per bin")
axes.stairs(counts, edges)
axes.set(title="Simulated events", xlim=(edges[0], edges[-1]), ylim=(1, 4 * counts.max()))
for label, mass in LABELS.items():
    axes.text(mass, 1.3 * counts[np.searchsorted(edges, mass) - 1], label, horizontalalignment="center")
figure.savefig("dimuon_mass.png")

is_near_z = np.abs(centers - 90) < 10
print(f"{counts.sum():.0f} muon pairs, Z peak at {np.average(centers[is_near_z], weights=counts[is_near_z]):.0f} GeV")
