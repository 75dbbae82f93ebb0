"""Recursive queries on an Accrete cluster.

    import accrete

    cluster = accrete.connect("/tmp/cluster")
    cluster.load("box", {"halo": frame}, schema="progenitors")
    answer = cluster.query("progenitors", "box", {"galaxy": 42})
    answer.frame("progenitor")
"""

from .cluster import Cluster, connect, start
from .errors import (
    AccreteError,
    Forbidden,
    InputError,
    NotFound,
    ProgramError,
    QueryCancelled,
    QueryFailed,
    Unavailable,
)
from .query import Query
from .results import Answer, Snapshot

__all__ = [
    "AccreteError",
    "Answer",
    "Cluster",
    "Forbidden",
    "InputError",
    "NotFound",
    "ProgramError",
    "Query",
    "QueryCancelled",
    "QueryFailed",
    "Snapshot",
    "Unavailable",
    "connect",
    "start",
]
