"""Writes attributes.hdf5 beside this script."""

from pathlib import Path

import h5py
import numpy as np

brain_float = h5py.h5t.IEEE_F32LE.copy()
brain_float.set_fields(15, 7, 8, 0, 7)
brain_float.set_precision(16)
brain_float.set_size(2)

shifted = h5py.h5t.STD_I32BE.copy()
shifted.set_precision(12)
shifted.set_offset(4)

with h5py.File(Path(__file__).parent / "attributes.hdf5", "w") as file:
    file["id"] = [7]
    file.attrs["largest"] = np.uint64(2**64 - 1)
    file.attrs["half"] = np.float16(0.25)
    for name, type, value in [(b"brain_float", brain_float, 1.5), (b"shifted", shifted, -5)]:
        scalar = h5py.h5s.create(h5py.h5s.SCALAR)
        h5py.h5a.create(file.id, name, type, scalar).write(np.array(value))
