"""Writes the masked samples, in which astropy masks one mass and one host."""

import h5py  # type: ignore
from astropy.table import MaskedColumn, Table  # type: ignore

table = Table(
    {
        "id": [1, 2, 3],
        "mass": MaskedColumn([1.5, 2.5, 3.5], mask=[False, True, False]),
        "host": MaskedColumn([7, 8, 9], mask=[False, False, True]),
    }
)
table.write("masked.hdf5", path="table", serialize_meta=True, overwrite=True)
table.write("masked.parquet", overwrite=True)
with h5py.File("masked.hdf5") as compound, h5py.File("masked-datasets.hdf5", "w") as apart:
    for name in compound["table"].dtype.names:
        apart[f"table/{name}"] = compound["table"][name]
