"""Add the detector frames of a NeXus file, into sum.npy: sum_frames.py MASTER_FILE"""

import sys

import h5py
import numpy as np

with h5py.File(sys.argv[1]) as file:
    np.save("sum.npy", sum(frame.astype(np.int64) for frame in file["entry/data/data"]))
