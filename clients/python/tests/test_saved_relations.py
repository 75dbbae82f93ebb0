"""Saved relations remember how they were made, and say when they are out of date."""

import os
import subprocess
from pathlib import Path

import pytest

import accrete
from accrete import command

NEAR = """
.param step: number = 1
.param label: symbol = "none"
.decl start(x: number, name: symbol)
.input start
.decl near(x: number, name: symbol)
.output near
near(y, cat(name, $label)) :- start(x, name), edge(x, y), y <= x + $step. // It's near.
"""
EDGES = {"edge": {"from": [1, 1], "to": [2, 9]}}
MORE = {"edge": {"from": [1], "to": [3]}}


def save_near(cluster, dataset, target):
    params = {"step": 2, "label": " '$HOME'"}
    facts = {"start": [(1, 'a "b"')]}
    cluster.query(NEAR, dataset, facts, params=params, save_as=target)


def near(cluster, dataset):
    return sorted(cluster.query("?- near(x, name).", dataset)["answer"].tolist())


def stale(cluster, dataset):
    [found] = [each for each in cluster.datasets() if each["name"] == dataset]
    return [each["name"] for each in found["relations"] if each["stale"]]


def follow_advice(cluster, dataset):
    with pytest.raises(accrete.InputError, match=f"in data set {dataset} is stale") as refusal:
        near(cluster, dataset)
    commands = str(refusal.value).partition("run:\n")[2]
    environment = command.environment_for(cluster._place, cluster._connection.addresses())
    folder = Path(os.environ["ACCRETE_COMMAND"]).parent
    environment = {**os.environ, **environment, "PATH": f"{folder}:{os.environ['PATH']}"}
    subprocess.run(["bash", "-ec", commands], env=environment, check=True)


def test_the_command_in_the_refusal_renews_the_relation(cluster):
    cluster.load("renewed", EDGES)
    save_near(cluster, "renewed", "renewed")
    cluster.load("renewed", MORE, append=True)
    assert stale(cluster, "renewed") == ["near"]

    follow_advice(cluster, "renewed")
    name = "a \"b\" '$HOME'"
    assert near(cluster, "renewed") == [(2, name), (3, name)]


def test_a_result_that_was_saved_elsewhere_is_read_with_a_warning(cluster):
    cluster.load("grows", EDGES)
    save_near(cluster, "grows", "older")
    cluster.load("grows", MORE, append=True)

    assert stale(cluster, "older") == ["near"]
    with pytest.warns(accrete.ProgramWarning, match="edge in data set grows has gained rows"):
        assert len(near(cluster, "older")) == 1


def test_a_restored_relation_follows_its_restored_inputs(cluster, allowed):
    cluster.load("near-kept", EDGES)
    save_near(cluster, "near-kept", "near-kept")
    cluster.backup("near-kept", allowed / "backups" / "fresh")
    cluster.load("near-kept", MORE, append=True)
    cluster.backup("near-kept", allowed / "backups" / "stale")
    cluster.drop("near-kept")

    cluster.restore("was-fresh", allowed / "backups" / "fresh")
    assert len(near(cluster, "was-fresh")) == 1
    cluster.load("was-fresh", MORE, append=True)
    assert stale(cluster, "was-fresh") == ["near"]

    cluster.restore("was-stale", allowed / "backups" / "stale")
    follow_advice(cluster, "was-stale")
    assert len(near(cluster, "was-stale")) == 2


def test_a_refusal_outlives_the_changed_input_and_a_backup(cluster, allowed):
    cluster.load("thinned", EDGES)
    save_near(cluster, "thinned", "thinned")
    cluster.load("thinned", MORE, append=True)
    cluster.drop("thinned", "edge")
    cluster.backup("thinned", allowed / "backups" / "thinned")
    cluster.restore("thinned-again", allowed / "backups" / "thinned")

    with pytest.raises(accrete.InputError, match="is stale"):
        near(cluster, "thinned-again")


@pytest.mark.parametrize("name", ["named", "stepped"])
def test_no_command_is_offered_that_would_read_the_former_data_set(cluster, allowed, name):
    cluster.load(name, EDGES)
    output = ".decl near(x: number, y: number) .output near near(x, y) :- "
    if name == "named":
        cluster.query(output + "named.edge(x, y).", name, save_as=name)
    else:
        cluster.query("?- edge(x, y).", name, save_as="step")
        cluster.query(output + "answer(x, y).", "step", save_as=name)
    cluster.backup(name, allowed / "backups" / name)
    cluster.restore("new-" + name, allowed / "backups" / name)
    cluster.load("new-" + name, MORE, append=True)

    with pytest.raises(accrete.InputError, match=f"with new-{name} wherever") as refusal:
        near(cluster, "new-" + name)
    assert "accrete query" not in str(refusal.value)


def test_a_restored_result_still_follows_another_data_set(cluster, allowed):
    cluster.load("near-source", EDGES)
    save_near(cluster, "near-source", "result")
    cluster.backup("result", allowed / "backups" / "result")
    cluster.restore("result-again", allowed / "backups" / "result")
    assert stale(cluster, "result-again") == []

    cluster.load("near-source", MORE, append=True)
    assert stale(cluster, "result-again") == ["near"]


def test_a_recipe_keeps_many_facts_and_is_checked_when_restored(cluster, allowed):
    cluster.load("near-many", EDGES)
    starts = [(x, f"name {x}") for x in range(150_000)]
    cluster.query(NEAR, "near-many", {"start": starts}, save_as="near-many")
    folder = allowed / "backups" / "facts"
    cluster.backup("near-many", folder)
    cluster.restore("near-copy", folder)

    before, after = (
        cluster._connection.json("GET", f"datasets/{name}/relations/near/recipe")
        for name in ("near-many", "near-copy")
    )
    assert after["submission"]["fact_rows"] == {"start": len(starts)}
    assert after["blocks"] == before["blocks"]
    assert [each["dataset"] for each in after["inputs"]] == ["near-copy"]

    [file] = folder.glob("recipe-*.json")
    file.write_bytes(file.read_bytes().replace(b"near", b"fear"))
    with pytest.raises(accrete.InputError, match="not the recipe that was backed up"):
        cluster.restore("damaged", folder)
    for name in ("near-many", "near-copy"):
        cluster.drop(name)


def test_the_answer_of_a_refused_save_can_be_fetched(cluster):
    cluster.load("raced-save", EDGES)
    slow = """
    .decl step(n: number) .decl last(n: number) .output last
    step(0) :- edge(_, _). step(n + 1) :- step(n), n < 1000000. last(1000000) :- step(1000000).
    """
    query = cluster.submit(slow, "raced-save", save_as="raced-save")
    cluster.drop("raced-save")

    with pytest.raises(accrete.QueryFailed, match="nothing was saved"):
        query.wait()
    assert query.answer()["last"].tolist() == [(1000000,)]
    assert "raced-save" not in [each["name"] for each in cluster.datasets()]


def test_a_preview_says_that_its_rows_are_stale(cluster):
    pytest.importorskip("pandas")
    cluster.load("glimpsed", EDGES)
    save_near(cluster, "glimpsed", "glimpsed")
    cluster.load("glimpsed", MORE, append=True)
    with pytest.warns(accrete.ProgramWarning, match="near is stale"):
        assert len(cluster.preview("glimpsed", "near")) == 1
