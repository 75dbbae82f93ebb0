"""Writes views.hdf5, moved.hdf5 and the two files in which they keep rows, beside this script."""

import os
from pathlib import Path

import h5py
import numpy as np

os.chdir(Path(__file__).parent)
for chunk in range(2):
    with h5py.File(f"viewed.{chunk}.hdf5", "w") as file:
        file["id"] = np.arange(3) + 10 * chunk
        file["position"] = np.arange(6).reshape(3, 2) + 0.5 + 10 * chunk


def source(chunk, name):
    return h5py.VirtualSource(f"viewed.{chunk}.hdf5", name, (3,) if name == "id" else (3, 2))


def virtual(file, name, shape, kind, *mappings):
    layout = h5py.VirtualLayout(shape, kind)
    for target, values in mappings:
        layout[target] = values
    file.create_virtual_dataset(name, layout)


with h5py.File("views.hdf5", "w") as file:
    at = np.s_
    virtual(file, "id", (5,), "i8", (at[3:], source(1, "id")[1:]), (at[:3], source(0, "id")))
    halves = (at[:3], source(0, "position")), (at[3:], source(1, "position")[1:])
    virtual(file, "position", (5, 2), "f8", *halves)
    virtual(file, "beside", (3, 2), "i8", (at[:, 0], source(0, "id")), (at[:, 1], source(1, "id")))
    virtual(file, "second", (3,), "f8", (at[:], source(0, "position")[:, 1]))
    virtual(file, "gap", (5,), "i8", (at[:3], source(0, "id")))
    virtual(file, "overlap", (5,), "i8", (at[:3], source(0, "id")), (at[2:], source(1, "id")))
    virtual(file, "strided", (6,), "i8", (at[::2], source(0, "id")), (at[1::2], source(1, "id")))
    virtual(file, "longer", (4,), "i8", (at[:], h5py.VirtualSource("viewed.0.hdf5", "id", (4,))))
    file["linked"] = h5py.ExternalLink("viewed.1.hdf5", "/")

    file["old/descendentIndex"] = [9, 2, -1, 9]
    trees = file.create_group("forestHalos")
    trees["nodeIndex"], trees["expansionFactor"] = [1, 2], [0.25, 1]
    region = file["old/descendentIndex"].regionref[1:3]
    trees.create_dataset("descendantIndex", data=region, dtype=h5py.regionref_dtype)
    trees.create_dataset("hostIndex", data=[trees["nodeIndex"].ref], dtype=h5py.ref_dtype)

    members = [("name", "S4"), ("position", ">f4", 3), ("bound", "?")]
    file["haloes"] = np.array([(b"M31", (1, 2, 3), True), (b"M33", (4, 5, 6.5), False)], members)
    file["whole"] = np.array([16777215, 16777216], "f4")

with h5py.File("moved.hdf5", "w") as file:
    first, second, twin = (
        h5py.VirtualSource(f"/gone/{name}.hdf5", "id", (3,))
        for name in ("a/viewed.0", "a/viewed.1", "b/viewed.0")
    )
    virtual(file, "id", (6,), "i8", (at[:3], first), (at[3:], second))
    virtual(file, "twins", (6,), "i8", (at[:3], first), (at[3:], twin))
    file.create_dataset("half", (4,), "i8")[:2] = [1, 2]
