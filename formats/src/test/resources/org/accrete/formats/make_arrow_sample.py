"""Writes arrow_types.parquet beside this script, with pages of version 2."""

from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

table = pa.table(
    {
        "id": pa.array([Decimal(5), Decimal(2**64 - 1), Decimal(7)], pa.decimal128(20, 0)),
        "position": pa.array([[1.5, 2], [3, None], [5, 6]], pa.list_(pa.float64(), 2)),
        "half": np.array([0.5, 1.5, -2], "f2"),
        "names": [["a", "b"], None, ["c"]],
    }
)
pq.write_table(table, Path(__file__).parent / "arrow_types.parquet", data_page_version="2.0")
