"""Rows to and from whatever speaks Arrow's PyCapsule interface. pyarrow makes the capsules."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .errors import InputError

if TYPE_CHECKING:
    from .rows import Column

_TYPES = {"number": "int64", "unsigned": "uint64", "float": "float64", "symbol": "large_string"}


def schema(columns: Sequence[Column]) -> Any:
    return _pyarrow().schema([(column.name, _TYPES[column.type]) for column in columns])


def batch(columns: Sequence[Column], values: list[np.ndarray], rows: slice) -> Any:
    """Numbers are not copied. A missing value becomes a null."""
    pyarrow = _pyarrow()
    if not columns:
        empty = pyarrow.array([{}] * (rows.stop - rows.start), pyarrow.struct([]))
        return pyarrow.RecordBatch.from_struct_array(empty)
    arrays = []
    for column, each in zip(columns, values):
        try:
            nullable = column.missing is not None
            arrays.append(pyarrow.array(each, _TYPES[column.type], from_pandas=nullable))
        except UnicodeError:
            raise InputError(
                f"column {column.name} holds bytes that are not UTF-8, and Arrow's strings cannot."
                " Read it with array() or batches()."
            ) from None
    return pyarrow.record_batch(arrays, schema=schema(columns))


def stream(columns: Sequence[Column], batches: Iterator[Any], requested_schema: object) -> object:
    reader = _pyarrow().RecordBatchReader.from_batches(schema(columns), batches)
    return reader.__arrow_c_stream__(requested_schema)


def is_exported(data: object) -> bool:
    """Whether it is a table or a column that is best read through Arrow. pandas's are not."""
    exports = hasattr(data, "__arrow_c_stream__") or hasattr(data, "__arrow_c_array__")
    return exports and not hasattr(data, "iloc")


def read(data: object) -> tuple[list[str] | None, list[np.ndarray]]:
    """A table's names and columns, or no names and one column. Nulls are masked."""
    pyarrow = _pyarrow()
    streams = hasattr(data, "__arrow_c_stream__")
    whole = pyarrow.chunked_array(data if streams else [pyarrow.array(data)])
    if not pyarrow.types.is_struct(whole.type):
        return None, [_values(whole)]
    return [field.name for field in whole.type], [_values(each) for each in whole.flatten()]


def _values(column: Any) -> np.ndarray:
    """pyarrow would turn integers with a null into floats."""
    if not len(column) and str(column.type) in ("string", "large_string", "string_view"):
        return np.empty(0, str)
    if _pyarrow().types.is_dictionary(column.type):
        return np.array(column.to_pylist(), object)
    present = column.drop_null().to_numpy()
    if not column.null_count:
        return present
    values = np.ma.masked_all(len(column), present.dtype)
    values[column.is_valid().to_numpy()] = present
    return values


def _pyarrow() -> Any:
    try:
        import pyarrow
    except ImportError:
        raise ImportError("Arrow's interface needs pyarrow: pip install pyarrow") from None
    return pyarrow
