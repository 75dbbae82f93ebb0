"""Writes opaque_member.hdf5 beside this script."""

from pathlib import Path

import h5py
import numpy as np

rows = np.zeros(2, [("padding", "V7"), ("id", "<i8")])
rows["id"] = [7, 8]
with h5py.File(Path(__file__).parent / "opaque_member.hdf5", "w") as file:
    file["haloes"] = rows
