"""Components over saved links from which a refresh has taken rows."""

import numpy
import pytest

LINKS = ".decl link(a: number, b: number) .output link link(x, y) :- edge(x, y), !closed(x, y)."
LABELS = """
    .decl label(v: number, min c: number) .output label
    label(x, x) :- link(x, _).
    label(y, c) :- label(x, c), link(x, y).
"""
VERTICES = 60_000


@pytest.mark.parametrize("closed", [[(4, 5), (5, 4)], [(4, 5)]])
def test_each_version_of_the_links_has_its_own_labels(cluster, tmp_path, closed):
    box = tmp_path.name
    x = numpy.array([v for v in range(VERTICES) if v % 10 != 9])
    edges = numpy.r_[numpy.c_[x, x + 1], numpy.c_[x + 1, x]]
    cluster.load(box, {"edge": edges, "closed": [(-1, -1)]})
    cluster.query(LINKS, box, save_as=box)
    expected = {v: v // 10 * 10 for v in range(VERTICES)}
    for cut, first in ([(14, 15), (15, 14)], 15), (closed, 5):
        cluster.load(box, {"closed": cut}, append=True)
        cluster.refresh(box)
        expected.update({v: first for v in range(first, first + 5)})
        assert dict(cluster.query(LABELS, box)["label"].tolist()) == expected
