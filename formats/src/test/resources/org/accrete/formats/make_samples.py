"""Writes the HDF5 samples beside this script with h5py, so that the tests read the real thing."""

from pathlib import Path

import h5py
import numpy as np

here = Path(__file__).parent
rows = np.arange(20_000)

with h5py.File(here / "shapes.hdf5", "w") as file:
    packed = dict(chunks=True, compression="gzip", shuffle=True)
    file.create_dataset("long/id", data=np.uint64(2**64 - 1) - rows.astype("u8"), **packed)
    file.create_dataset("long/small", data=(rows % 100 - 50).astype(">i2"), **packed)
    position = np.stack([rows % 8, rows % 4 / 4, -(rows % 2)], axis=1).astype("f4")
    file.create_dataset("long/position", data=position, **{**packed, "chunks": (3000, 2)})
    file["short/u32"] = np.array([0, 1, 2**32 - 1], "u4")
    file["short/i8"] = np.array([-128, 0, 127], "i1")
    file["short/nan"] = np.array([1, np.nan, 3], "f8")
    file["short/fixed"] = np.array([b"a", b"bc", b""], "S4")
    file["short/text"] = np.array(["M31", "\N{GREEK SMALL LETTER OMEGA} Cen", ""], h5py.string_dtype())
    file["short/grid"] = np.arange(6).reshape(3, 2)
    compact = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    compact.set_layout(h5py.h5d.COMPACT)
    file.create_dataset("short/compact", data=np.array([7, 8, 9], "i4"), dcpl=compact)
    file.create_dataset("unwritten", shape=(4,), chunks=(2,), dtype="i8", fillvalue=-1)[:2] = 5
    file["alias"] = h5py.SoftLink("/short/u32")
    file["circle"] = h5py.SoftLink("/circle")
    file["outside"] = h5py.ExternalLink("tree_extended.0.hdf5", "/SubhaloID")

layout = [("SubhaloID", "i8"), ("DescendantID", "i8"), ("SnapNum", "i2"), ("Mass", "f4")]
first = 50_000_000_000_673_577
tree = np.array([(first, -1, 99, 2.5), (first + 1, first, 98, 1.5), (first + 2, first, 97, 0.5)], layout)
for number, part in enumerate([tree[:2], tree[2:]]):
    with h5py.File(here / f"tree_extended.{number}.hdf5", "w") as file:
        for name, _ in layout:
            file[name] = part[name]
with h5py.File(here / "tree.0.hdf5", "w") as file:
    file["Tree"] = tree
