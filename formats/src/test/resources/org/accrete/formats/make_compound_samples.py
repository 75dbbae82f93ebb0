"""Writes wide_*.hdf5 beside this script."""

from pathlib import Path

import h5py
import numpy as np

numbers = [(f"SO_1600_{number}_mass", "<i2") for number in range(150)]
nested = [
    ("position", "<f4", (2, 3)),
    ("kind", h5py.enum_dtype({"central": 0, "satellite": 1}, basetype="i1")),
    ("name", h5py.string_dtype()),
    ("label", "S5"),
    ("inner", [("a", "<i4"), ("b", "<f8", (2,))], (2,)),
]

for name, members, oldest in [
    ("wide_old.hdf5", numbers, "earliest"),
    ("wide_old_nested.hdf5", nested + numbers, "earliest"),
    ("wide_new_nested.hdf5", nested + numbers, "v108"),
]:
    rows = np.zeros(2, members)
    rows["SO_1600_99_mass"] = [7, 8]
    if "name" in rows.dtype.names:
        rows["name"] = "halo"
    with h5py.File(Path(__file__).parent / name, "w", libver=(oldest, "v108")) as file:
        file["haloes"] = rows
