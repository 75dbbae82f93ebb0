"""Writes version_2.hdf5 beside this script, in HDF5 2.0's own format. It needs h5py 3.16."""

from pathlib import Path

import h5py
import numpy as np

grid = np.arange(60, dtype="<i4").reshape(20, 3)
members = [
    ("position", "<f4", (2, 3)),
    ("kind", h5py.enum_dtype({"central": 0, "satellite": 1}, basetype="i1")),
    ("name", h5py.string_dtype()),
    ("inner", [("a", "<i4"), ("b", "<f8", (2,))], (2,)),
    ("id", ">i8"),
]
haloes = np.zeros(20, members)
haloes["name"], haloes["id"] = "halo", grid[:, 1]

with h5py.File(Path(__file__).parent / "version_2.hdf5", "w", libver=("v200", "v200")) as file:
    for name, chunks, largest in [
        ("single", (20, 3), (20, 3)),
        ("fixed", (3, 2), (30, 7)),
        ("grows_down", (3, 2), (None, 7)),
        ("grows_both_ways", (3, 2), (None, None)),
    ]:
        file.create_dataset(
            name, data=grid, chunks=chunks, maxshape=largest, compression="gzip", shuffle=True
        )
    file["haloes"] = haloes
    file.create_dataset("packed_haloes", data=haloes, chunks=(7,), compression="gzip")

    # The class of complex numbers is new in this format.
    wave = h5py.h5t.create(h5py.h5t.COMPOUND, 12)
    wave.insert(b"amplitude", 0, h5py.h5t.COMPLEX_IEEE_F32LE)
    wave.insert(b"id", 8, h5py.h5t.STD_I32LE)
    rows = np.zeros(20, [("amplitude", "<c8"), ("id", "<i4")])
    rows["id"] = grid[:, 1]
    waves = h5py.h5d.create(file.id, b"waves", wave, h5py.h5s.create_simple((20,)))
    waves.write(h5py.h5s.ALL, h5py.h5s.ALL, rows, mtype=wave)
