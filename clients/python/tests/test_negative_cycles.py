"""The library's shortest paths, on a graph that has none."""

from typing import Any

import pytest

import accrete


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/negative-cycle.md")
def test_a_negative_cycle_ends_its_query(plain: Any) -> None:
    graph = {"edge": [(1, 2, 1), (2, 1, -2), (3, 4, -(10**12))], "source": [1]}
    with pytest.raises(accrete.QueryFailed) as failure:
        plain.query("shortest-paths", facts=graph, time_limit=3)
    assert "time limit" not in str(failure.value)
