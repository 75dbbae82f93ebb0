"""Writes random tables with numpy, pandas and pyarrow, for RandomTablesTest.

usage: write_random_tables.py FOLDER COUNT

Beside each is SEED.case, whose records are the file's name, the options that read it, its columns,
and then its rows. ASCII's separators divide records and fields, and NUL is a missing value.
"""

from __future__ import annotations

import csv
import random
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

NAMES = ["id", "mass", "z", "Z", "t", "F", "g", "name", "host_id", "PID"]
WORDS = ["M31", "disc", "g", "name", "ωCen", "224", "True", "NA"]
AWKWARD = ["", "NGC 224", "a,b", "a;b", "a\tb", 'say "x"', '"x"', "two\nlines", "#f00", " x "]
TYPES = {"int64": "number", "uint64": "unsigned", "double": "float", "bool": "number"}
FIRST_FRAME_IN_PARQUET = 1000


def value(dice: random.Random, kind: str, words: list[str]) -> object:
    if kind == "int64":
        return dice.choice([dice.randint(-1, 3), dice.randint(-(2**63), 2**63 - 1)])
    if kind == "uint64":
        return dice.randint(2**63, 2**64 - 1)
    if kind == "double":
        return dice.choice([float(dice.randint(0, 3)), dice.gauss(0, 10 ** dice.randint(-9, 20))])
    return dice.random() < 0.5 if kind == "bool" else dice.choice(words)


def random_table(dice: random.Random, words: list[str], missing: float) -> pa.Table:
    """One row has no missing values, and no symbols that look like numbers."""
    rows = dice.randint(1, 6)
    whole = dice.randrange(rows)
    columns = {}
    for name in dice.sample(NAMES, dice.randint(1, 4)):
        kind = dice.choice([*TYPES, "string"])
        values = [
            None
            if kind != "string" and row != whole and dice.random() < missing
            else value(dice, kind, WORDS[:2] if row == whole else words)
            for row in range(rows)
        ]
        columns[name] = pa.array(values, pa.type_for_alias(kind))
    return pa.table(columns)


def with_numpy(dice: random.Random, table: pa.Table, path: Path) -> list[str]:
    delimiter = dice.choice([" ", ",", "\t"])
    rows = [[np.nan if x is None else x for x in row.values()] for row in table.to_pylist()]
    formats = ["%.18e" if kind == "double" else "%s" for kind in table.schema.types]
    header = delimiter.join(table.column_names)
    np.savetxt(path, np.array(rows, object), formats, delimiter, header=header, encoding="utf-8")
    return ["format=csv", "delimiter=" + delimiter.replace(" ", "whitespace")]


def with_pandas(dice: random.Random, table: pa.Table, path: Path) -> list[str]:
    delimiter = dice.choice([",", "\t", ";"])
    header = dice.random() < 0.8
    table.to_pandas(types_mapper=pd.ArrowDtype).to_csv(
        path,
        sep=delimiter,
        header=header,
        index=header and dice.random() < 0.3,
        na_rep=dice.choice(["", "NA"]),
        quoting=dice.choice([csv.QUOTE_MINIMAL, csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
        lineterminator=dice.choice(["\n", "\r\n"]),
    )
    return ["format=csv", "delimiter=" + delimiter] + ([] if header else ["headers=false"])


def with_arrow_as_text(_: random.Random, table: pa.Table, path: Path) -> list[str]:
    pyarrow.csv.write_csv(table, path)
    return ["format=csv"]


def with_arrow(dice: random.Random, table: pa.Table, path: Path) -> list[str]:
    keys = dice.sample(table.column_names, dice.randrange(min(3, table.num_columns)))
    pyarrow.parquet.write_to_dataset(table, path, keys, basename_template="{i}.parquet")
    if not keys:
        # pyarrow finds no type for these parts.
        for rows in range(2):
            nulls = pa.table({name: [None] * rows for name in table.column_names})
            pyarrow.parquet.write_table(nulls, path / f"nulls{rows}.parquet")
    return ["format=parquet"]


def with_pandas_as_parquet(dice: random.Random, table: pa.Table, path: Path) -> list[str]:
    """With pandas' own nullable types, since its default ones round integers beside a null."""
    nullable = {
        pa.int64(): pd.Int64Dtype(),
        pa.uint64(): pd.UInt64Dtype(),
        pa.bool_(): pd.BooleanDtype(),
    }
    frame = table.to_pandas(types_mapper=nullable.get, strings_to_categorical=dice.random() < 0.5)
    if table.num_columns > 1 and dice.random() < 0.3:
        frame = frame.set_index(dice.choice(table.column_names))
    frame.to_parquet(
        path,
        compression=dice.choice([None, "snappy", "gzip", "zstd", "lz4"]),
        row_group_size=dice.randint(1, 6),
        data_page_version=dice.choice(["1.0", "2.0"]),
    )
    return ["format=parquet"]


def write_case(folder: Path, seed: int) -> None:
    dice = random.Random(seed)
    writer = dice.choice([with_numpy, with_pandas, with_pandas, with_arrow_as_text, with_arrow])
    if seed >= FIRST_FRAME_IN_PARQUET and seed % 2 == 0:
        writer = with_pandas_as_parquet
    # numpy quotes nothing.
    words = WORDS if writer is with_numpy or dice.random() < 0.5 else WORDS + AWKWARD
    table = random_table(dice, words, dice.choice([0, 0.3]))
    if writer is with_numpy:
        # Between blanks and with no number, a commented header is like any sentence.
        table = table.append_column("n", pa.array(range(table.num_rows)))
    records = [
        [f"table{seed}"],
        writer(dice, table, folder / f"table{seed}"),
        [f"{field.name}:{TYPES.get(str(field.type), 'symbol')}" for field in table.schema],
        *(
            ["\0" if x is None else str(int(x) if isinstance(x, bool) else x) for x in row.values()]
            for row in table.to_pylist()
        ),
    ]
    (folder / f"{seed}.case").write_bytes("\x1e".join(map("\x1f".join, records)).encode())


for number in range(int(sys.argv[2])):
    write_case(Path(sys.argv[1]), number)
