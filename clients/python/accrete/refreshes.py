"""Follows a refresh of a data set to its end."""

from __future__ import annotations

import warnings
from typing import Any

from .connection import Connection, change, path
from .errors import QueryCancelled, QueryFailed
from .programs import ProgramWarning
from .progress import Bar

_POLL_SECONDS = 0.25


def run(connection: Connection, dataset: str, progress: bool | None) -> dict[str, Any]:
    """Returns the complete refresh's status. What it left stale or ran afresh gets a warning."""
    status: dict[str, Any] = connection.json("POST", change("datasets", dataset, "refresh"))
    with Bar(progress) as bar:
        while status["state"] in ("queued", "running"):
            for query in status["queries"][-1:]:
                bar.show_query(query)
            status = connection.json("GET", path("refreshes", status["id"], wait=_POLL_SECONDS))
    if status["state"] != "complete":
        error = QueryCancelled if status["state"] == "cancelled" else QueryFailed
        raise error(f"nothing in {dataset} was refreshed: {status['reason']}")
    for note in status["notes"]:
        warnings.warn(note, ProgramWarning, stacklevel=3)
    return status
