"""Turns frames, arrays and lists into typed columns. Nothing is ever rounded or wrapped."""

from collections.abc import Mapping, Sequence
from numbers import Integral, Real
from typing import Any

import numpy as np

from . import arrow, blocks
from .errors import InputError
from .rows import Rows

_BLOCK_VALUES = 1 << 19
_BLOCK_SYMBOL_CHARACTERS = 4 << 20
_MISSING = {"NoneType", "NAType", "NaTType", "MaskedConstant"}
_INTEGER_RANGES = {
    "number": (-(2**63), 2**63 - 1),
    "unsigned": (0, 2**64 - 1),
    "float": (-(2**53), 2**53),
}


class Table:
    """One relation's rows. `declared` has the columns that a program gives it, if one does."""

    def __init__(self, name, data, declared=None):
        names, arrays = _split(name, _with_index(data), declared and len(declared))
        if declared is None or len(declared) < len(arrays):
            arrays = _apply_masks(names or [], arrays)
        if declared is None:
            names = names or [f"c{i}" for i in range(len(arrays))]
            if len(set(names)) < len(names):
                raise InputError(f"{name} has several columns named {max(names, key=names.count)}")
            declared = [{"name": n, "type": _type_of(a)} for n, a in zip(names, arrays)]
        else:
            arrays = _choose(name, names, arrays, [column["name"] for column in declared])
        if len({array.shape for array in arrays}) != 1 or arrays[0].ndim != 1:
            raise InputError(f"{name} needs columns of one dimension, all equally long")
        self.name = name
        self.schema = {"name": name, "columns": declared}
        self.rows = len(arrays[0])
        self._types = [column["type"] for column in declared]
        self._columns = [
            _convert(array, column["type"], f"column {column['name']} of {name}")
            for array, column in zip(arrays, declared)
        ]

    def slices(self):
        """The rows of each block. An empty table has one, which says that it is given."""
        cost = np.full(self.rows, len(self._types) / _BLOCK_VALUES)
        for column in self._columns:
            if column.dtype == object:
                cost += np.fromiter(map(len, column), float, self.rows) / _BLOCK_SYMBOL_CHARACTERS
        cuts = (np.flatnonzero(np.diff(cost.cumsum() // 1)) + 1).tolist()
        return [slice(*ends) for ends in zip([0, *cuts], [*cuts, self.rows])]

    def block(self, rows):
        return blocks.encode(self._types, [column[rows] for column in self._columns])


def to_store(name: str, data: Any, stored: "list[dict] | None") -> Table:
    """Rows that no program declares, for a relation that may have `stored` columns already."""
    table = Table(name, _as_frame(data))
    own = table.schema["columns"]
    if table.rows or stored is None or len(stored) != len(own):
        return table
    # With no values, their own types are only a guess.
    return Table(name, [], [{**mine, "type": its["type"]} for mine, its in zip(own, stored)])


def _as_frame(data: Any) -> Any:
    """A series with a named index, as `groupby` gives, says nothing without that index."""
    if not (hasattr(data, "to_frame") and hasattr(data, "iloc")) or not any(data.index.names):
        return data
    is_named = data.name is not None and data.name not in data.index.names
    return data.to_frame(data.name if is_named else f"c{data.index.nlevels}")


def _with_index(data: Any) -> Any:
    """A frame's named index holds its first columns."""
    if not (hasattr(data, "columns") and hasattr(data, "reset_index")):
        return data
    levels = [each for each in data.index.names if each is not None and each not in data.columns]
    return data.reset_index(levels) if levels else data


def _split(name, data, arity):
    """Returns the columns' names, or None if they have none, and the columns."""
    if isinstance(data, Rows):
        data = data.array()
    if arrow.is_exported(data):
        return arrow.read(data)
    if isinstance(data, Mapping) or hasattr(data, "columns"):
        keys = getattr(data, "colnames", data)  # An astropy table iterates over its rows.
        columns = [data[key] for key in keys]
        _require_aligned(name, columns)
        return [str(key) for key in keys], [_array(column) for column in columns]
    if isinstance(data, (str, bytes)) or not hasattr(data, "__iter__"):
        data = [data]
    if hasattr(data, "dtype"):
        data = np.atleast_1d(data)
        if data.dtype.names:
            return list(data.dtype.names), [data[field] for field in data.dtype.names]
        return None, [data] if data.ndim == 1 else list(data.T)
    rows = [row if isinstance(row, (tuple, list)) else (row,) for row in data]
    if len(set(map(len, rows))) > 1:
        raise InputError(f"the rows of {name} are not all equally long")
    fields = {getattr(row, "_fields", None) for row in rows}
    if len(fields) > 1:
        raise InputError(f"the rows of {name} are not all named tuples with the same fields")
    columns = zip(*rows) if rows else [()] * (arity or 1)
    return next(iter(fields), None), [_array(column) for column in columns]


def _require_aligned(name: str, columns: list[object]) -> None:
    """pandas would pair these series by their labels, and a table pairs them by position."""
    indexes = [getattr(column, "index", None) for column in columns]
    labels = [index for index in indexes if index is not None and hasattr(index, "equals")]
    for index in labels[1:]:
        if not index.equals(labels[0]) and index.symmetric_difference(labels[0]).empty:
            raise InputError(
                f"the series of {name} have the same labels in different orders."
                "\n  Join them in a DataFrame, or pair them by position with .to_numpy()."
            )


def _apply_masks(names: Sequence[str], arrays: list[np.ndarray]) -> list[np.ndarray]:
    """astropy's files keep the mask of NAME in NAME.mask, which h5py and pandas leave apart."""
    masked = list(arrays)
    for at, name in enumerate(names):
        if f"{name}.mask" in names:
            mask = arrays[names.index(f"{name}.mask")]
            flags = mask.itemsize == 1 or all(isinstance(f, (bool, np.bool_)) for f in mask.flat)
            if flags and mask.shape == arrays[at].shape:
                masked[at] = np.ma.array(arrays[at], mask=mask.astype(bool))
    return masked


def _array(values):
    """Python's values stay objects, since numpy would turn [1, 2**63] into floats."""
    if hasattr(values, "dtype"):
        array = np.asanyarray(values)
        is_text = str(values.dtype).lower().startswith(("str", "large_str"))
        return array.astype(str) if is_text and not array.size else array
    if arrow.is_exported(values):
        names, columns = arrow.read(values)
        return np.empty((0, 0)) if names else columns[0]
    if isinstance(values, (Mapping, str, bytes)) or hasattr(values, "columns"):
        # Iterating would give labels or letters. This shape is refused if the column is wanted.
        return np.empty((0, 0))
    return np.array(list(values), object)


def _choose(relation, names, arrays, wanted):
    """By name, as the file readers do, and by position if no name fits."""
    found = [_find(relation, name, names or [], wanted) for name in wanted]
    if None not in found:
        return [arrays[position] for position in found]
    if set(found) != {None} or len(arrays) != len(wanted):
        given = f"the columns {', '.join(names)}" if names else f"{len(arrays)} columns"
        raise InputError(
            f"{relation} is declared with the columns {', '.join(wanted)}, but was given {given}."
        )
    return arrays


def _find(relation, name, names, wanted):
    """An exact match, or else the one column that is spelt alike and is nobody else's."""
    alike = [at for at, each in enumerate(names) if each == name] or [
        at for at, each in enumerate(names) if _plain(each) == _plain(name) and each not in wanted
    ]
    rivals = [each for each in wanted if _plain(each) == _plain(name) and each not in names]
    if len(alike) > 1 or (alike and name in rivals and len(rivals) > 1):
        raise InputError(f"{relation} has several columns named like {name}. Spell them exactly.")
    return alike[0] if alike else None


def _plain(name):
    return name.lower().replace("_", "")


def _sorts(array):
    """Which of integer, float, text and anything else the values are."""
    if array.dtype != object:
        kinds = dict(b="integer", i="integer", u="integer", f="float", U="text", S="text")
        return {kinds.get(array.dtype.kind, str(array.dtype))} if len(array) else set()
    classes = {Integral: "integer", Real: "float", (str, bytes): "text"}
    return {
        next((sort for base, sort in classes.items() if issubclass(each, base)), each.__name__)
        for each in set(map(type, array))
    }


def _extremes(array: np.ndarray) -> tuple[int, int]:
    """Of its integers. numpy compares scalars of different types as floats."""
    if array.dtype != object:
        return int(array.min()), int(array.max())
    integers = [int(value) for value in array.flat if isinstance(value, Integral)]
    return min(integers), max(integers)


def _type_of(array):
    sorts = _sorts(array)
    if "text" in sorts or array.dtype.kind in "US":
        return "symbol"
    if "float" in sorts or array.dtype.kind == "f":
        return "float"
    large = sorts == {"integer"} and _extremes(np.asarray(array))[1] >= 2**63
    return "unsigned" if large or array.dtype == np.uint64 else "number"


def _convert(array, kind, place):
    if np.ma.is_masked(array):
        raise InputError(
            f"{place} is masked at index {np.ma.getmask(array).argmax()}. Fill it, or drop that row."
        )
    array = np.asarray(array)
    sorts = _sorts(array)
    allowed = {"symbol": {"text"}, "float": {"integer", "float"}}.get(kind, {"integer"})
    if sorts & _MISSING:
        index = next(at for at, value in enumerate(array) if type(value).__name__ in _MISSING)
        raise InputError(
            f"{place} holds {type(array[index]).__name__} values, so it has no value at index"
            f" {index}. Fill it, or drop that row."
        )
    if sorts - allowed:
        raise InputError(
            f"{place} is declared {kind}, but holds {' and '.join(sorted(sorts - allowed))} values."
            "\n  Convert it yourself if nothing is lost: ids above 2^53 do not survive as floats."
        )
    if "integer" in sorts:
        least, most = _INTEGER_RANGES[kind]
        for value in _extremes(array):
            if not least <= value <= most:
                wraps = kind == "number" and 0 < value < 2**64
                raise InputError(
                    f"{place} holds {value}, which does not fit its type, {kind}."
                    + ('\n  Unsigned ids stay distinct as ids.view("int64").' if wraps else "")
                )
    column = array.astype(blocks.DTYPES[kind], copy=False)
    if kind == "float" and np.isnan(column).any():
        raise InputError(f"{place} holds NaN at index {np.isnan(column).argmax()}. Drop that row.")
    wide = array.dtype == object or array.dtype.itemsize > column.dtype.itemsize
    if kind == "float" and wide and (rounded := array != column.astype(array.dtype)).any():
        raise InputError(
            f"{place} would be rounded at index {rounded.argmax()}. Convert it to float64 yourself."
        )
    return column
