"""Writes opaque_member.hdf5 beside this script."""

from pathlib import Path

import h5py
import numpy as np

rows = np.zeros(2, [("padding", "V7"), ("id", "<i8")])
rows["id"] = [7, 8]
with h5py.File(Path(__file__).parent / "opaque_member.hdf5", "w") as file:
    file["haloes"] = rows

    # A tag of eight bytes is stored with no zero after it.
    padding = h5py.h5t.create(h5py.h5t.OPAQUE, 7)
    padding.set_tag(b"8 bytes.")
    row = h5py.h5t.create(h5py.h5t.COMPOUND, 15)
    row.insert(b"padding", 0, padding)
    row.insert(b"id", 7, h5py.h5t.STD_I64LE)
    tagged = h5py.h5d.create(file.id, b"tagged", row, h5py.h5s.create_simple((2,)))
    tagged.write(h5py.h5s.ALL, h5py.h5s.ALL, rows, mtype=row)
