"""Programs that include files, take parameters and use stored relations."""

import pytest

import accrete

HEAVY = """
.param least: float = 1
.decl heavy(id: number)
.output heavy
heavy(h) :- halo(id: h, mass: m), m >= $least.
"""


def test_a_saved_relation_is_joined_replaced_and_dropped(cluster):
    cluster.load("finder", {"halo": {"id": [1, 2, 3], "mass": [0.5, 2.0, 8.0]}})
    assert cluster.check(HEAVY, "finder")["parameters"][0]["name"] == "least"
    cluster.query(HEAVY, "finder", save_as="picked")
    with pytest.raises(accrete.InputError, match="replace"):
        cluster.query(HEAVY, "finder", save_as="picked")
    cluster.query(HEAVY, "finder", params={"least": 4.5}, save_as="picked", replace=True)
    assert cluster.preview("picked", "heavy")["id"].tolist() == [3]

    question = "?- heavy(h), halo(h, m)."
    assert cluster.query(question, ["finder", "picked"])["answer"].tolist() == [(3, 8.0)]
    supplied = cluster.query(question, ["finder", "picked"], {"heavy": [1]})
    assert supplied["answer"].tolist() == [(1, 0.5)]
    cluster.drop("picked", "heavy")
    with pytest.raises(accrete.NotFound):
        cluster.preview("picked", "heavy")


def test_included_files_travel_with_the_program(cluster, tmp_path):
    (tmp_path / "lib").mkdir()
    (tmp_path / "rows.dl").write_text("edge(1, 2, 5). source(1).")
    (tmp_path / "lib" / "all.dl").write_text('.include "../rows.dl" // .include "gone.dl"')
    (tmp_path / "main.dl").write_text('.include "shortest-paths" .include "lib/all.dl"')
    assert dict(cluster.query(tmp_path / "main.dl")["distance"].tolist()) == {1: 0, 2: 5}


def test_mistakes_and_empty_answers_are_warned_of(cluster):
    with pytest.warns(accrete.ProgramWarning) as caught:
        cluster.query(".decl a, b(x: number) .output b a(1). b(x) :- a(x), a(y), x > 1.")
    said = "".join(str(each.message) for each in caught)
    assert "`y` is used only once" in said and "`b` is empty" in said
