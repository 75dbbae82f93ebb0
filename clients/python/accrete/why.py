"""Why a fact is in a query's answer, or why it is not."""

from __future__ import annotations

import uuid
from dataclasses import dataclass
from typing import Callable

from .connection import Connection, path


@dataclass(frozen=True)
class Step:
    """One fact of a derivation. `because` has the indexes of earlier steps; input has no `rule`.

    `conditions` are the rule's tests, negations and aggregates, with their values. `omitted` counts
    the matches that are not in `because`. A `superseded` value was later improved.
    """

    fact: str
    rule: str | None
    because: list[int]
    conditions: list[str]
    omitted: int
    superseded: bool


@dataclass(frozen=True)
class Obstacle:
    """How far a rule gets: one match satisfies `holds`, and none gets past `fails`."""

    rule: str | None
    holds: list[str]
    fails: str | None
    reason: str


@dataclass(frozen=True, repr=False)
class Explanation:
    """It is true if the fact holds, and prints as `accrete why` does."""

    fact: str
    holds: bool
    steps: list[Step]
    obstacles: list[Obstacle]
    instead: str | None
    text: str

    def __bool__(self) -> bool:
        return self.holds

    def __repr__(self) -> str:
        return self.text


def explain(
    connection: Connection, query: str, fact: str, unfolded: bool, wait: Callable[[str], None]
) -> Explanation:
    """`wait` is given each query that the explanation needs, and returns once that has ended."""
    request = {"request_id": str(uuid.uuid4()), "fact": fact, "unfolded": unfolded}
    while True:
        reply = connection.json("POST", path("queries", query, "why"), request, costly=True)
        if "wait_for" not in reply:
            reply["steps"] = [Step(**step) for step in reply["steps"]]
            reply["obstacles"] = [Obstacle(**obstacle) for obstacle in reply["obstacles"]]
            return Explanation(**reply)
        wait(reply["wait_for"])
