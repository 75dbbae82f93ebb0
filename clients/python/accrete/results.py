"""A query's outputs as numpy arrays and pandas frames."""

from collections.abc import Mapping

import numpy as np

from . import blocks
from .connection import path
from .errors import AccreteError, NotFound
from .loading import in_parallel

PAGE_ROWS = 1 << 16


class _NoSuchOutput(NotFound, KeyError):
    __str__ = NotFound.__str__


class _Outputs(Mapping):
    """Maps each output's name to a structured array, whose rows are in no particular order."""

    complete = True

    def __init__(self, connection, query, outputs, **selector):
        self._connection = connection
        self._query = query
        self._outputs = outputs
        self._selector = selector
        self._fetched = {}

    def __iter__(self):
        return iter(self._outputs)

    def __len__(self):
        return len(self._outputs)

    def __contains__(self, name):
        return name in self._outputs

    def __getitem__(self, name):
        if name not in self:
            raise _NoSuchOutput(f"there is no output {name}, only {', '.join(self)}")
        if name not in self._fetched:
            self._fetched[name] = self._fetch(name, self._outputs[name])
        return self._fetched[name]

    def frame(self, name=None):
        """An output as a pandas frame. The name may be left out if there is only one."""
        import pandas

        if name is None and len(self) != 1:
            raise _NoSuchOutput(f"say which output: {', '.join(self)}")
        frame = pandas.DataFrame(self[name or next(iter(self))])
        frame.attrs["complete"] = self.complete
        if not self.complete:
            frame.columns.name = "PARTIAL"
        return frame

    def _sizes(self):
        return ", ".join(f"{name} ({each['rows']:,} rows)" for name, each in self._outputs.items())

    def _fetch(self, name, output):
        fields = [(column["name"], blocks.DTYPES[column["type"]]) for column in output["columns"]]
        array = np.empty(output["rows"], fields)

        def read(turn, first):
            """Wide rows come in shorter pages, so this may take several."""
            end = min(len(array), first + PAGE_ROWS)
            digest = 0
            while first < end:
                page = {"from": first, "limit": end - first, "format": "block", **self._selector}
                target = path("queries", self._query, "outputs", name, **page)
                block = self._connection.call("GET", target, turn=turn, costly=True)
                rows, columns = blocks.decode(block)
                for (field, _), column in zip(fields, columns):
                    array[field][first : first + rows] = column
                digest += blocks.digest(rows, columns)
                first = first + rows if rows else end
            return digest

        digest = sum(in_parallel(read, range(0, len(array), PAGE_ROWS))) % 2**64
        if digest != int(output["digest"], 16):
            raise AccreteError(f"{name} arrived with the wrong digest. Fetch it again.")
        return array


class Answer(_Outputs):
    """A complete query's exact answer. Each output is fetched when it is first asked for."""

    def __init__(self, connection, status):
        super().__init__(connection, status["id"], status["outputs"])
        self.id = status["id"]
        self.status = status

    def profile(self):
        """As `Query.profile`."""
        return self._connection.json("GET", path("queries", self.id, "profile"))["rules"]

    def provenance(self) -> dict:
        """The query's `submission`, and the versions of its `inputs`: see docs/guide/versions.md."""
        return self._connection.json("GET", path("queries", self.id, "provenance"))

    def __repr__(self):
        return f"<Answer of query {self.id}, {self.status['seconds']:.2f} s: {self._sizes()}>"


class Snapshot(_Outputs):
    """The outputs so far. Unless `complete`, rows are missing and merged values may improve."""

    def __init__(self, connection, query, taken, names):
        super().__init__(connection, query, taken["outputs"], snapshot=taken["sequence"])
        self.complete = taken["complete"]
        self.sequence = taken["sequence"]
        # The cluster keeps a snapshot for only minutes, so its rows are fetched at once.
        self._fetched = {name: self[name] for name in names or self}
        self._outputs = {name: self._outputs[name] for name in self._fetched}

    def __repr__(self):
        label = "Complete" if self.complete else "PARTIAL"
        return f"<{label} snapshot {self.sequence} of query {self._query}: {self._sizes()}>"
