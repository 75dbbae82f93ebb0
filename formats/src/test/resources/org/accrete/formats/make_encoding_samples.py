"""Writes encodings.parquet beside this script."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

folder = Path(__file__).parent
numbers = list(range(-20, 20))
names = [f"halo{number}" for number in numbers]
columns = {
    "delta": ("DELTA_BINARY_PACKED", numbers),
    "split": ("BYTE_STREAM_SPLIT", pa.array(numbers, pa.float32())),
    "plain": ("PLAIN", names),
    "lengths": ("DELTA_LENGTH_BYTE_ARRAY", names),
    "prefixes": ("DELTA_BYTE_ARRAY", names),
    "flag": ("RLE", [number % 2 == 1 for number in numbers]),
    "listed": (None, names),
    "snappy": ("PLAIN", names),
}
pq.write_table(
    pa.table({name: values for name, (_, values) in columns.items()}),
    folder / "encodings.parquet",
    compression={name: "snappy" if name == "snappy" else "none" for name in columns},
    use_dictionary=["listed"],
    column_encoding={name: encoding for name, (encoding, _) in columns.items() if encoding},
    store_schema=False,
)
