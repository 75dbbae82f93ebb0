"""A query's outputs as numpy arrays and pandas frames."""

from collections.abc import Mapping
from typing import Optional

from .connection import path
from .rows import NoSuchName, Rows
from .why import Explanation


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
        if name not in self._fetched:
            self._fetched[name] = self._rows(name).array()
        return self._fetched[name]

    def frame(self, name=None):
        """An output as a pandas frame. The name may be left out if there is only one."""
        import pandas

        frame = pandas.DataFrame(self[name or self._only_name()])
        frame.attrs["complete"] = self.complete
        if not self.complete:
            frame.columns.name = "PARTIAL"
        return frame

    def _sizes(self):
        return ", ".join(f"{name} ({each['rows']:,} rows)" for name, each in self._outputs.items())

    def _only_name(self) -> str:
        if len(self) != 1:
            raise NoSuchName(f"say which output: {', '.join(self)}")
        return next(iter(self))

    def _rows(self, name: str) -> Rows:
        if name not in self:
            raise NoSuchName(f"there is no output {name}, only {', '.join(self)}")
        return Rows(self._connection, self._query, name, self._outputs[name], self._selector)


class Answer(_Outputs):
    """A complete query's exact answer. Each output is fetched when it is first asked for."""

    def __init__(self, connection, status):
        super().__init__(connection, status["id"], status["outputs"])
        self.id = status["id"]
        self.status = status

    def rows(self, name: "str | None" = None) -> Rows:
        """An output, to read in batches or through Arrow. The name is as for `frame`."""
        return self._rows(name or self._only_name())

    def profile(self):
        """As `Query.profile`."""
        return self._connection.json("GET", path("queries", self.id, "profile", time="none"))[
            "rules"
        ]

    def time_profile(self, node: Optional[str] = None) -> Optional[dict]:
        """As `Query.time_profile`."""
        from .query import Query

        return Query(self._connection, self.id).time_profile(node)

    def why(self, fact: str, *, unfolded: bool = False) -> Explanation:
        """As `Query.why`."""
        from .query import Query

        return Query(self._connection, self.id).why(fact, unfolded=unfolded)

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
