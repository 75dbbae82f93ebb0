"""Writes filters.hdf5 beside this script: datasets that HDF5's own filters packed, each with a plain copy."""

from pathlib import Path

import h5py
import numpy as np

random = np.random.default_rng(1)
reals = random.normal(0, 50, 250)
integers = random.integers(-5000, 5000, 250)


def with_fewer_bits(group, name, datatype, values):
    """Uses the N-bit filter, for which h5py has no keyword."""
    options = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    options.set_chunk((100,))
    options.set_filter(h5py.h5z.FILTER_NBIT)
    space = h5py.h5s.create_simple(values.shape)
    h5py.h5d.create(group.id, name.encode(), datatype, space, options).write(space, space, values)


path = Path(__file__).parent / "filters.hdf5"
with h5py.File(path, "w", libver="v110") as file:
    group = file.create_group("filtered")
    for name, values, options in [
        ("scaled_f4", reals.astype("f4"), dict(scaleoffset=2)),
        ("scaled_f8", reals, dict(scaleoffset=6, shuffle=True, compression="gzip")),
        ("scaled_i4", integers.astype("i4"), dict(scaleoffset=0)),
        ("scaled_big_endian", integers.astype(">i2"), dict(scaleoffset=0)),
        ("scaled_filled", np.where(integers > 0, integers, -7), dict(scaleoffset=0, fillvalue=-7)),
        ("scaled_constant", np.full(250, 9), dict(scaleoffset=0)),
        ("scaled_wide", random.integers(-128, 128, 250).astype("i1"), dict(scaleoffset=0)),
        ("half", (reals / 1e5).astype("f2"), {}),
        ("checked", np.frombuffer(b"CHECKSUM" + random.bytes(1992), "i8"), dict(fletcher32=True)),
    ]:
        group.create_dataset(name, data=values, chunks=(100,), **options)

    narrow = h5py.h5t.STD_I64LE.copy()
    narrow.set_precision(40)
    with_fewer_bits(group, "bits_40", narrow, integers << 24)
    short = h5py.h5t.IEEE_F32LE.copy()
    short.set_fields(17, 9, 8, 0, 9)
    short.set_precision(18)
    with_fewer_bits(group, "bits_18", short, reals.astype("f4"))

    file["neighbour"] = [1, 2]
    layout = h5py.VirtualLayout((2,), "i8")
    layout[:] = h5py.VirtualSource(".", "neighbour", (2,))
    file.create_virtual_dataset("virtual", layout)

with h5py.File(path, "a", libver="v110") as file:
    for name, dataset in file["filtered"].items():
        file["plain/" + name] = dataset[:].astype("f8" if dataset.dtype.kind == "f" else "i8")
