"""A handle on a query, which lives in the cluster and outlives this process."""

import math
import re
import sys
import time
import warnings
from typing import Optional

from .connection import change, path
from .errors import QueryCancelled, QueryFailed
from .programs import ProgramWarning
from .progress import Bar
from .results import Answer, Snapshot
from .why import Explanation, explain

_POLL_SECONDS = 0.25
_ENDED = ("complete", "failed", "cancelled")
_EMPTY_OUTPUT = re.compile(r"`[^`]+` is empty")


class Query:
    def __init__(self, connection, id):
        self._connection = connection
        self.id = str(id)

    def __repr__(self):
        return f"<Query {self.id}>"

    def status(self):
        """A dict with `state`, `seconds`, `recoveries` and more: see docs/reference/cli.md."""
        return self._connection.json("GET", path("queries", self.id))

    def profile(self):
        """A dict for each rule, the costliest first: `rule`, `line`, `seconds`, `rows`, `joined`."""
        return self._connection.json("GET", path("queries", self.id, "profile", time="none"))[
            "rules"
        ]

    def time_profile(self, node: Optional[str] = None) -> Optional[dict]:
        """Where the machines' time went: `phases`, `all` and `machines`, or one `node`'s alone.

        It is `None` if the query was too short to measure. See docs/operations/profiling.md.
        """
        only = {} if node is None else {"node": node}
        target = path("queries", self.id, "profile", **only)
        return self._connection.json("GET", target, costly=True).get("time")

    def wait(self, timeout=math.inf, *, progress=None, explain_empty=True):
        """Returns the `Answer`, or raises `QueryFailed`. On a `TimeoutError` the query goes on.

        With `explain_empty`, a warning names the rule that left an output empty.
        """
        try:
            with Bar(progress) as bar:
                status = self._follow(time.monotonic() + timeout, bar)
        except KeyboardInterrupt:
            print(f"Query {self.id} goes on: see cluster.attach({self.id}).", file=sys.stderr)
            raise
        if status["state"] == "complete":
            for note in status["notes"]:
                if explain_empty or not _EMPTY_OUTPUT.match(note):
                    warnings.warn(note, ProgramWarning, stacklevel=2)
            return Answer(self._connection, status)
        error = QueryCancelled if status["state"] == "cancelled" else QueryFailed
        raise error(f"query {self.id} {status['state']}: {status['reason']}")

    def answer(self) -> Answer:
        """The outputs of a query that has ended, even if saving them was refused."""
        status = self.status()
        if status["state"] != "complete" and not status["outputs"]:
            raise QueryFailed(f"query {self.id} is {status['state']}, and has no answer")
        return Answer(self._connection, status)

    def why(self, fact: str, *, unfolded: bool = False) -> Explanation:
        """How a fact such as `"ancestor(7, 42)"` was derived, or what stops each of its rules."""

        def wait(rerun: str) -> None:
            with Bar(None) as bar:
                Query(self._connection, rerun)._follow(math.inf, bar)

        return explain(self._connection, self.id, fact, unfolded, wait)

    def snapshot(self, *outputs):
        """Fetches the rows so far, of the named outputs or of all."""
        taken = self._connection.json("POST", path("queries", self.id, "snapshots"), costly=True)
        return Snapshot(self._connection, self.id, taken, outputs)

    def cancel(self):
        """Stops the query, unless it has ended, and returns its status."""
        return self._connection.json("POST", change("queries", self.id, "cancel"))

    def drop(self):
        """Deletes an ended query and its answer from the cluster."""
        self._connection.call("DELETE", change("queries", self.id))

    def _follow(self, deadline, bar):
        target = path("queries", self.id, wait=_POLL_SECONDS)
        turn = 0
        while True:
            status = self._connection.json("GET", target, turn=turn)
            bar.show_query(status)
            if status["state"] in _ENDED:
                return status
            if time.monotonic() > deadline:
                raise TimeoutError(f"query {self.id} is still {status['state']}")
            # It may look stalled only from this node's side of a partition.
            turn += status["state"] == "stalled"
