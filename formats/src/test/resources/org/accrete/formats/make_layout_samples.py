"""Writes narrow_*.hdf5 and packed.hdf5 beside this script. Needs HDF5's filter plugins."""

from pathlib import Path

import h5py
import numpy as np

folder = Path(__file__).parent
grid = np.arange(210, dtype="<i4").reshape(70, 3)


def narrow(name, sizes, oldest):
    """A file whose addresses and lengths have these sizes."""
    creation = h5py.h5p.create(h5py.h5p.FILE_CREATE)
    creation.set_sizes(*sizes)
    access = h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    access.set_libver_bounds(oldest, h5py.h5f.LIBVER_V110)
    with h5py.File(h5py.h5f.create(bytes(folder / name), fcpl=creation, fapl=access)) as file:
        file.attrs["few"] = 7
        group = file.create_group("many")
        group["plain"] = grid
        for number in range(40):
            group[f"another_name_{number}"] = group["plain"]
            group.attrs[f"attribute_{number}"] = np.int8(number)
        group.attrs["large"] = np.arange(1100, dtype="<i4")
        for name, largest in [
            ("fixed", (70, 3)),
            ("down", (None, 3)),
            ("across", (70, None)),
            ("both", (None, None)),
        ]:
            group.create_dataset(name, data=grid, chunks=(2, 1), maxshape=largest)
        group["text"] = [f"s{row}" for row in range(70)]
        group.create_dataset("gap", (6,), "<i4", chunks=(2,))[:2] = [7, 8]
        group.create_dataset("unwritten", (6,), "<i4")


narrow("narrow_new.hdf5", (4, 4), h5py.h5f.LIBVER_V110)
narrow("narrow_old.hdf5", (4, 8), h5py.h5f.LIBVER_EARLIEST)

with h5py.File(folder / "packed.hdf5", "w") as file:
    for name, filter, settings in [
        ("shuffled", 32008, (0, 0)),
        ("shuffled_lz4", 32008, (0, 2)),
        ("lz4", 32004, (4096,)),
    ]:
        # A whole block, a shorter one, and three elements more.
        data = np.arange(3003, dtype="<i4") % 7
        file.create_dataset(
            name, data=data, chunks=(3003,), compression=filter, compression_opts=settings
        )
