"""Writes chunks.hdf5 beside this script: chunks that are indexed, filtered or left out in unusual ways."""

import ctypes
import zlib
from pathlib import Path

import h5py
import numpy as np

grid = np.arange(60, dtype="<i4").reshape(20, 3)
column = grid[:, 1].copy()
path = Path(__file__).parent / "chunks.hdf5"


def created(file, name, shape, largest, chunks, configure):
    options = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    options.set_chunk(chunks)
    configure(options)
    space = h5py.h5s.create_simple(shape, largest)
    return h5py.Dataset(h5py.h5d.create(file.id, name.encode(), h5py.h5t.STD_I32LE, space, options))


def allocate_early(options):
    options.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)


def shuffle_all_but_edges(options):
    options.set_shuffle()
    ctypes.CDLL(h5py.h5p.__file__).H5Pset_chunk_opts(ctypes.c_int64(options.id), 2)


with h5py.File(path, "w", libver="v110", userblock_size=512) as file:
    for name, largest in [
        ("fixed", (30, 7)),
        ("grows_down", (None, 7)),
        ("grows_across", (30, None)),
        ("grows_both_ways", (None, None)),
        ("paged", (3000, 7)),
    ]:
        file.create_dataset(name, data=grid, chunks=(3, 1), maxshape=largest)
    created(file, "implicit", grid.shape, (30, 7), (3, 2), allocate_early)[:] = grid
    created(file, "raw_edge", (20,), (20,), (8,), shuffle_all_but_edges)[:] = column

    skipped = file.create_dataset("skipped", data=column, chunks=(10,), shuffle=True)
    skipped.id.write_direct_chunk((10,), column[10:].tobytes(), filter_mask=1)
    file.create_dataset(
        "lzf_second", data=[7, 8] * 500, chunks=(1000,), scaleoffset=0, compression="lzf"
    )

    file.create_dataset("gap", (6,), "<i4", chunks=(2,))[:2] = [7, 8]
    file.create_dataset("gap_in_strings", (6,), "S2", chunks=(2,))[:2] = [b"a", b"b"]
    late_gap = file.create_dataset("late_gap", (20,), "<i4", chunks=(1,), maxshape=(None,))
    late_gap[:19] = column[:19]
    bomb = file.create_dataset("bomb", (4,), "<i4", chunks=(4,), compression="gzip")
    bomb.id.write_direct_chunk((0,), zlib.compress(bytes(1 << 20)))

    names = ["Boötes".encode(), b"Bo\xe4tes"]
    file["fixed_strings"] = np.array(names)
    file.create_dataset("variable_strings", data=names, dtype=h5py.string_dtype("ascii"))
    file.attrs["name"] = np.array(names)

    file["type"] = np.dtype("<i4")
    file.create_dataset("named_type", data=[1, 2], dtype=file["type"])
