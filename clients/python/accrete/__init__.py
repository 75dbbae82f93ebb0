"""Recursive queries on an Accrete cluster.

    import accrete

    cluster = accrete.connect("/tmp/cluster")
    cluster.load_simulation("box", "run/output")
    cluster.query("gadget4-trees", "box", save_as="box")
    accrete.plot_tree(cluster.query("merger-tree", "box", {"galaxy": 23 * 10**12}))
"""

from .cluster import Cluster, connect, start
from .dataset import Dataset
from .errors import (
    AccreteError,
    Changed,
    Forbidden,
    InputError,
    NotFound,
    ProgramError,
    QueryCancelled,
    QueryFailed,
    Unavailable,
)
from .plotting import plot_tree
from .programs import ProgramWarning
from .query import Query
from .results import Answer, Snapshot
from .rows import Rows
from .why import Explanation

__all__ = [
    "AccreteError",
    "Answer",
    "Changed",
    "Cluster",
    "Dataset",
    "Explanation",
    "Forbidden",
    "InputError",
    "NotFound",
    "ProgramError",
    "ProgramWarning",
    "Query",
    "QueryCancelled",
    "QueryFailed",
    "Rows",
    "Snapshot",
    "Unavailable",
    "connect",
    "plot_tree",
    "start",
]
