"""A refresh gives what a fresh run does, however its rows are then read."""

from pathlib import Path

import numpy
import pytest

import accrete

TIPS = """
.decl tip(x: number)
.output tip
tip(y) :- edge(_, y), !edge(y, _).
.error "{x} leads to itself" :- edge(x, x).
"""
CHAINS = 200_000
HALOES = 20_000


def grow(cluster: accrete.Cluster, dataset: str, first: int, count: int) -> None:
    tips = numpy.arange(first, first + count)
    cluster.load(dataset, {"edge": {"from": tips, "to": tips + CHAINS}}, append=first > 0)


def saved(cluster: accrete.Cluster, dataset: str) -> list[int]:
    return sorted(cluster.query("?- tip(x).", dataset)["answer"]["x"].tolist())


def after(grown: int) -> list[int]:
    return list(range(CHAINS + grown, 2 * CHAINS + grown))


def test_queries_pages_and_backups_leave_out_the_rows_that_went(
    cluster: accrete.Cluster, allowed: Path
) -> None:
    grow(cluster, "tips", 0, CHAINS)
    cluster.query(TIPS, "tips", save_as="tips")
    for grown in (0, 1000):
        grow(cluster, "tips", CHAINS + grown, 1000)
        assert "tip: computed only for the groups" in cluster.explain_refresh("tips")
        [query] = cluster.refresh("tips")["queries"]
    assert cluster.refresh("tips")["queries"] == []

    assert saved(cluster, "tips") == after(2000)
    assert sorted(cluster.attach(query["id"]).answer()["tip"]["x"].tolist()) == after(2000)
    cluster.backup("tips", allowed / "backups" / "tips")
    cluster.restore("tips-again", allowed / "backups" / "tips")
    assert saved(cluster, "tips-again") == after(2000)

    grow(cluster, "tips-again", CHAINS + 2000, 5)
    assert cluster.refresh("tips-again")["refreshed"] == ["tip"]
    assert saved(cluster, "tips-again") == after(2005)


def test_a_row_that_a_refresh_took_out_can_be_appended(cluster: accrete.Cluster) -> None:
    grow(cluster, "revived", 0, CHAINS)
    cluster.query(TIPS, "revived", save_as="revived")
    grow(cluster, "revived", CHAINS, 1000)
    cluster.refresh("revived")
    before = cluster.tag("revived", "before")
    cluster.query(".output tip", "revived", save_as="revived-copy")

    cluster.load("revived", {"tip": [0, CHAINS]}, append=True)
    cluster.refresh("revived-copy")
    for dataset in ("revived", "revived-copy"):
        assert saved(cluster, dataset) == [0, CHAINS, *after(1000)]
    assert saved(cluster, before) == after(1000)


def test_a_check_that_fails_leaves_everything_stale(cluster: accrete.Cluster) -> None:
    grow(cluster, "looped", 0, CHAINS)
    cluster.query(TIPS, "looped", save_as="looped")
    cluster.load("looped", {"edge": {"from": [7], "to": [7]}}, append=True)

    with pytest.raises(accrete.QueryFailed, match="7 leads to itself"):
        cluster.refresh("looped")
    with pytest.raises(accrete.InputError, match="`accrete refresh looped` computes only"):
        saved(cluster, "looped")


def add_snapshots(cluster: accrete.Cluster, dataset: str, first: int, end: int) -> None:
    """Haloes of one particle each. So many have their ids checked by a correlated count."""
    snapshot, particle = numpy.divmod(numpy.arange(first * HALOES, end * HALOES), HALOES)
    halo = snapshot * 10**6 + (particle + snapshot) % HALOES
    ones, numbers = numpy.ones_like(halo), numpy.arange(first, end)
    relations = {
        "member": {"particle": particle, "snapshot": snapshot, "halo": halo},
        "catalogue": {
            "halo": halo,
            "snapshot": snapshot,
            "particles": ones,
            "mass": ones * 1.0,
            "host": halo,
        },
        "scale": {"snapshot": numbers, "factor": (numbers + 1) / 100},
    }
    cluster.load(dataset, relations, append=first > 0)


def require_trees(cluster: accrete.Cluster, dataset: str, snapshots: int) -> None:
    rows = cluster.query("?- halo(h, d, _, _, _).", dataset)["answer"]
    rows = rows[numpy.argsort(rows["h"])]
    snapshot, number = numpy.divmod(numpy.arange(snapshots * HALOES), HALOES)
    later = (snapshot + 1) * 10**6 + (number + 1) % HALOES
    assert numpy.array_equal(rows["h"], snapshot * 10**6 + number)
    assert numpy.array_equal(rows["d"], numpy.where(snapshot + 1 < snapshots, later, -1))


def test_trees_are_continued_among_tags_and_restores(
    cluster: accrete.Cluster, allowed: Path
) -> None:
    add_snapshots(cluster, "trees", 0, 8)
    cluster.query('.include "overlap-trees"', "trees", save_as="trees")
    tags = {}
    for snapshots in (8, 9):
        tags[snapshots] = cluster.tag("trees", f"of-{snapshots}")
        add_snapshots(cluster, "trees", snapshots, snapshots + 1)
        assert cluster.refresh("trees")["notes"] == []
    for snapshots, dataset in {**tags, 10: "trees"}.items():
        require_trees(cluster, dataset, snapshots)

    cluster.backup("trees", allowed / "backups" / "trees")
    cluster.restore("trees-again", allowed / "backups" / "trees")
    add_snapshots(cluster, "trees-again", 10, 11)
    with pytest.warns(accrete.ProgramWarning, match="all of halo was computed afresh"):
        cluster.refresh("trees-again")
    add_snapshots(cluster, "trees-again", 11, 12)
    assert cluster.refresh("trees-again")["notes"] == []
    require_trees(cluster, "trees-again", 12)

    twin = {"halo": [5], "snapshot": [0], "particles": [2], "mass": [2.0], "host": [5]}
    cluster.load("trees", {"catalogue": twin}, append=True)
    with pytest.raises(accrete.QueryFailed, match="2 haloes of the catalogue have the id 5"):
        cluster.refresh("trees")
