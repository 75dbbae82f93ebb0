"""The library's shortest paths, on a graph that has none."""

from typing import Any

import pytest

import accrete


@pytest.mark.parametrize("program", ["shortest-paths", "shortest-routes"])
def test_a_negative_cycle_ends_its_query(plain: Any, program: str) -> None:
    graph = {"edge": [(1, 2, 1), (2, 1, -2), (3, 4, -(10**12))], "source": [1]}
    if program == "shortest-routes":
        graph["target"] = [2]
    with pytest.raises(accrete.QueryFailed, match="the weights have a negative cycle"):
        plain.query(program, facts=graph, time_limit=60)
