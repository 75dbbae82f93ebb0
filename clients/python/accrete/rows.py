"""One output of a query, read whole or in batches, and as numpy, pandas or Arrow."""

from __future__ import annotations

import copy
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from numbers import Integral
from typing import Any, NamedTuple, TypeVar

import numpy as np

from . import arrow, blocks
from .connection import Connection, path
from .errors import AccreteError, InputError, NotFound

PAGE_ROWS = 1 << 16

#: How many batches are on their way, or wait for the reader. A slow reader holds up the rest.
_READ_AHEAD = 8

_Batch = TypeVar("_Batch")


class NoSuchName(NotFound, KeyError):
    __str__ = NotFound.__str__


class Column(NamedTuple):
    """`source` is the output's column with the values. They are NaN where `missing` is not 0."""

    name: str
    type: str
    source: str
    missing: str | None = None


class Rows:
    """Rows that stay in the cluster until they are read. Each reading fetches them again.

    pyarrow, polars and DuckDB take this object as a table.
    """

    #: `pandas.DataFrame` would take an iterable for a single column. It refuses anything else.
    __iter__ = None

    def __init__(self, connection: Connection, query: str, name: str, output: dict, selector: dict):
        self._connection = connection
        self._query = query
        self._name = name
        self._output = output
        self._selector = selector
        self._columns = [Column(c["name"], c["type"], c["name"]) for c in output["columns"]]

    def __len__(self) -> int:
        return self._output["rows"]

    def __repr__(self) -> str:
        names = ", ".join(column.name for column in self._columns)
        return f"<{len(self):,} rows of query {self._query}: {names}>"

    def __getitem__(self, name: str) -> np.ndarray:
        """Fetches one column."""
        chosen = [column for column in self._columns if column.name == name]
        if not chosen:
            raise NoSuchName(f"there is no column {name} in {self}. For rows, use array().")
        return project(self, chosen).array()[name]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.asarray(self.array(), dtype)

    def __arrow_c_schema__(self) -> object:
        return arrow.schema(self._columns).__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        batches = self._read(
            PAGE_ROWS, lambda rows, values: arrow.batch(self._columns, values, rows)
        )
        return arrow.stream(self._columns, batches, requested_schema)

    def array(self) -> np.ndarray:
        """All of the rows, as a structured array."""
        array = self._empty(len(self))
        for _ in self._read(PAGE_ROWS, lambda rows, values: _fill(array[rows], values)):
            pass
        return array

    def frame(self) -> Any:
        """All of the rows, as a pandas frame."""
        import pandas

        return pandas.DataFrame(self.array())

    def batches(self, size: int = PAGE_ROWS) -> Iterator[np.ndarray]:
        """Structured arrays of `size` rows, in order. Only a few are in memory at once."""
        if not isinstance(size, Integral) or size < 1:
            raise InputError(f"a batch cannot have {size!r} rows. Give a whole number, 1 or more.")

        def structured(rows: slice, values: list[np.ndarray]) -> np.ndarray:
            return _fill(self._empty(rows.stop - rows.start), values)

        return self._read(int(size), structured)

    def _empty(self, rows: int) -> np.ndarray:
        return np.empty(rows, [(each.name, blocks.DTYPES[each.type]) for each in self._columns])

    def _read(
        self, size: int, convert: Callable[[slice, list[np.ndarray]], _Batch]
    ) -> Iterator[_Batch]:
        """The last batch is withheld unless the digest of all of them is right."""

        def read(first: int) -> tuple[_Batch, int]:
            rows = slice(first, min(len(self), first + size))
            values, digest = self._fetch(rows, turn=first // size)
            return convert(rows, values), digest

        starts = range(0, len(self), size)
        total = 0
        for done, (batch, digest) in enumerate(_read_ahead(read, starts), 1):
            total += digest
            if done == len(starts) and total % 2**64 != int(self._output["digest"], 16):
                raise self._damaged()
            yield batch

    def _fetch(self, rows: slice, turn: int) -> tuple[list[np.ndarray], int]:
        """The columns' values, and the rows' digest. Wide rows come in shorter pages."""
        pages = []
        digest = 0
        first = rows.start
        while first < rows.stop:
            limit = min(rows.stop - first, PAGE_ROWS)
            page = {"from": first, "limit": limit, "format": "block", **self._selector}
            target = path("queries", self._query, "outputs", self._name, **page)
            count, values = blocks.decode(
                self._connection.call("GET", target, turn=turn, costly=True)
            )
            if not 0 < count <= limit:
                raise self._damaged()
            pages.append(values)
            digest += blocks.digest(count, values)
            first += count
        whole = pages[0] if len(pages) == 1 else map(np.concatenate, zip(*pages))
        by_name = {each["name"]: values for each, values in zip(self._output["columns"], whole)}
        return [
            (
                np.where(by_name[column.missing], np.nan, by_name[column.source])
                if column.missing
                else by_name[column.source]
            )
            for column in self._columns
        ], digest

    def _damaged(self) -> AccreteError:
        return AccreteError(f"{self._name} arrived with the wrong digest. Fetch it again.")


def project(rows: Rows, columns: Sequence[Column]) -> Rows:
    """The same rows, with other columns."""
    projected = copy.copy(rows)
    projected._columns = list(columns)
    return projected


def _fill(array: np.ndarray, values: list[np.ndarray]) -> np.ndarray:
    for name, column in zip(array.dtype.names or (), values):
        array[name] = column
    return array


def _read_ahead(read: Callable[[int], _Batch], starts: range) -> Iterator[_Batch]:
    pool = ThreadPoolExecutor(_READ_AHEAD)
    waiting: deque[Future[_Batch]] = deque()
    try:
        for start in starts:
            waiting.append(pool.submit(read, start))
            if len(waiting) == _READ_AHEAD:
                yield waiting.popleft().result()
        while waiting:
            yield waiting.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
