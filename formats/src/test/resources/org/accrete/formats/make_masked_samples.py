"""Writes masked.hdf5 and masked.parquet, in which astropy masks one mass and one host."""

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
