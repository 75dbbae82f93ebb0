"""Tags, replaced and dropped snapshots, and what says how a result was made."""

from __future__ import annotations

import json
import random
import shutil
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from support import eventually

import accrete

h5py = pytest.importorskip("h5py")

from made_up_simulation import SNAPSHOTS, write_simulation  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")

FIELDS = ["Group/*", "Subhalo/SubhaloLen", "PartType1/ParticleIDs"]
DOUBLED = ".decl twice(x: number)\n.output twice\ntwice(2 * x) :- n(x)."
LARGEST = ".decl top(x: number)\n.output top\ntop(x) :- n(x), !n(x + 1)."


@pytest.fixture
def name() -> str:
    return "v" + uuid.uuid4().hex[:8]


@pytest.fixture
def run(allowed: Path, name: str) -> Path:
    write_simulation(allowed / name)
    return allowed / name


def digests(cluster: Any, dataset: str) -> dict[str, tuple[int, str]]:
    names = [each["name"] for each in cluster.describe(dataset)["dataset"]["relations"]]
    outputs = cluster.query("".join(f".output {each}\n" for each in names), dataset).status
    return {each: (out["rows"], out["digest"]) for each, out in outputs["outputs"].items()}


def values(cluster: Any, dataset: str, relation: str) -> list[int]:
    return sorted(cluster.query(f"?- {relation}(x).", dataset)["answer"]["x"].tolist())


def write_again(run: Path, snapshot: int) -> None:
    """Gives the snapshot other masses, and each of its haloes another particle."""
    for chunk in run.glob(f"groups_{snapshot:03d}/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            for field in {"Subhalo/SubhaloMass", "Subhalo/SubhaloVmax", "Group/GroupMass"}:
                if field in file:
                    file[field][:] += 1
    with h5py.File(run / f"snapdir_{snapshot:03d}/snapshot_{snapshot:03d}.0.hdf5", "a") as file:
        file["PartType1/ParticleIDs"][1] += 20_000


def begin_drop(cluster: Any, dataset: str, snapshots: str) -> Callable[[], object]:
    """Returns what commits it."""
    post = cluster._connection.json
    target = f"datasets/{dataset}/snapshot-drops?if_match={cluster._version(dataset)}"
    load = post("POST", target, {"request_id": str(uuid.uuid4()), "snapshots": snapshots})["id"]
    post("POST", f"loads/{load}/close", {"blocks": 0})
    return lambda: post("POST", f"loads/{load}/commit", {"blocks": 0})


@pytest.mark.parametrize("seed", range(2))
def test_any_history_equals_a_fresh_load_and_leaves_its_tags_alone(
    cluster: Any, run: Path, name: str, allowed: Path, seed: int
) -> None:
    chance = random.Random(seed)
    loaded = {2, 3, 4, 5}
    cluster.load_simulation(name, run, snapshots="2-5", fields=FIELDS)
    cluster.query("gadget4-trees", name, save_as=name)
    tagged = {}
    for step, action in enumerate(chance.sample(["append", "replace", "drop"] * 3, 9)):
        tagged[cluster.tag(name, f"t{step}")] = digests(cluster, name)
        old = chance.choice(sorted(loaded))
        new = chance.choice(sorted(set(range(SNAPSHOTS)) - loaded))
        if action == "append":
            cluster.load_simulation(name, run, snapshots=new, append=True)
        elif action == "replace":
            write_again(run, old)
            cluster.load_simulation(name, run, snapshots=f"{old},{new}", replace=True)
        else:
            cluster.drop_snapshots(name, old)
        loaded ^= {old} if action == "drop" else {new}
        with pytest.raises(accrete.InputError, match="is stale"):
            digests(cluster, name)
        assert cluster.refresh(name)["skipped"] == []

        chosen = ",".join(map(str, loaded))
        fresh = cluster.load_simulation("fresh", run, snapshots=chosen, fields=FIELDS)
        cluster.query("gadget4-trees", "fresh", save_as="fresh")
        assert digests(cluster, name) == digests(cluster, "fresh")
        # Tracers go with the snapshot that they were drawn from.
        recorded = cluster.describe(name)["dataset"]["simulation"]
        assert {**recorded, "tracers": []} == {**fresh["simulation"], "tracers": []}
        cluster.drop("fresh")
        earlier = chance.choice(list(tagged))
        assert digests(cluster, earlier) == tagged[earlier]

    cluster.backup(name, allowed / "backups" / name)
    cluster.restore("re" + name, allowed / "backups" / name)
    for version, then in {**tagged, name: digests(cluster, name)}.items():
        assert digests(cluster, version) == digests(cluster, "re" + version) == then
        assert len(cluster.describe("re" + version)["recipes"]) == 1


def test_the_command_replaces_a_snapshot_that_the_nodes_may_not_read(
    cluster: Any, run: Path, name: str, tmp_path: Path
) -> None:
    cluster.load_simulation(name, run, snapshots="20-23")
    write_again(run, 21)
    shutil.copytree(run, tmp_path / "run")
    cluster.load_simulation(name, tmp_path / "run", snapshots=21, replace=True)
    cluster.load_simulation(name + "-fresh", run, snapshots="20-23", replace=True)
    assert digests(cluster, name) == digests(cluster, name + "-fresh")
    cluster.load_simulation(name, run, snapshots="20-23", replace=True)
    assert digests(cluster, name) == digests(cluster, name + "-fresh")


def test_a_drop_of_snapshots_that_an_append_overtakes_is_refused(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots="20-22")
    commit = begin_drop(cluster, name, "21")
    cluster.load_simulation(name, run, snapshots=23, append=True)
    before = digests(cluster, name)
    with pytest.raises(accrete.AccreteError, match="no longer as it was"):
        commit()
    assert digests(cluster, name) == before


def test_a_drop_of_snapshots_leaves_the_users_own_relations(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots="20-22")
    commit = begin_drop(cluster, name, "21")
    cluster.load(name, {"chosen": {"snapshot": [21]}})
    cluster.tag(name, "before")
    commit()
    assert values(cluster, name, "chosen") == [21]
    assert sorted(cluster.dataset(name).rows("scale")["snapshot"]) == [20, 22]
    assert sorted(cluster.dataset(name + "@before").rows("scale")["snapshot"]) == [20, 21, 22]
    with pytest.raises(accrete.NotFound, match="no snapshot 21, only 20,22"):
        cluster.drop_snapshots(name, 21)
    with pytest.raises(accrete.InputError, match="all the snapshots"):
        cluster.drop_snapshots(name, "0-99")
    with pytest.raises(accrete.InputError, match="neither a number"):
        cluster.drop_snapshots(name, None)


def test_nothing_writes_to_a_tag_or_drops_its_data_set(cluster: Any, name: str) -> None:
    cluster.load(name, {"n": {"x": [1, 2]}})
    tag = cluster.tag(name, "paper")
    writes: list[Callable[[], object]] = [
        lambda: cluster.load(tag, {"m": {"x": [3]}}),
        lambda: cluster.load(tag, {"n": {"x": [3]}}, append=True),
        lambda: cluster.load(tag, {"n": {"x": [3]}}, replace=True),
        lambda: cluster.query(DOUBLED, name, save_as=tag),
        lambda: cluster.drop(tag, "n"),
        lambda: cluster.drop_snapshots(tag, 1),
        lambda: cluster.refresh(tag),
        lambda: cluster.tag(tag, "again"),
    ]
    for write in writes:
        with pytest.raises(accrete.InputError, match="names a tag, which never changes"):
            write()
    for target in [(name,), (name, "n"), (tag,)]:
        with pytest.raises(accrete.InputError, match="accrete untag"):
            cluster.drop(*target)
    with pytest.raises(accrete.InputError, match="already has the tag"):
        cluster.tag(name, "paper")

    cluster.load(name, {"n": {"x": [0.5]}}, replace=True)
    assert (values(cluster, name, "n"), values(cluster, tag, "n")) == ([0.5], [1, 2])
    cluster.untag(name, "paper")
    with pytest.raises(accrete.NotFound, match="has no tag 'paper'"):
        values(cluster, tag, "n")
    cluster.drop(name)


def test_one_query_reads_two_versions_of_a_refreshed_relation(cluster: Any, name: str) -> None:
    evens = list(range(0, 4_000_000, 4))
    cluster.load(name, {"n": {"x": evens}})
    cluster.query(LARGEST, name, save_as=name)
    for step in range(3):
        cluster.tag(name, f"t{step}")
        cluster.load(name, {"n": {"x": [4 * step + 1]}}, append=True)
        cluster.refresh(name)
    for step in range(3):
        tag, gone = f"{name}@t{step}", [(x,) for x in range(4 * step, 12, 4)]
        answer = cluster.query(f"?- {name}_t{step}.top(x), !{name}.top(x).", [name, tag])
        assert sorted(answer["answer"].tolist()) == gone
        for order in [name, tag], [tag, name]:
            both = "".join(f'.input top(dataset="{each}")\n' for each in order)
            answer = cluster.query(f".decl top(x: number)\n{both}?- top(x), x < 12.")
            assert sorted(answer["answer"].tolist()) == sorted([(1,), (5,), (9,), *gone])


def test_a_backup_holds_shared_rows_once_and_keeps_what_was_stale(
    cluster: Any, name: str, allowed: Path
) -> None:
    cluster.load(name, {"n": {"x": range(1000)}, "gone": {"x": [7]}})
    cluster.query(DOUBLED, name, save_as=name)
    cluster.tag(name, "first")
    cluster.drop(name, "gone")
    cluster.load(name, {"n": {"x": [1000]}}, append=True)
    cluster.tag(name, "stale")
    cluster.query(LARGEST, name + "@first", save_as=name)
    for x in range(1001, 1004):
        cluster.load(name, {"n": {"x": [x]}}, append=True)
    eventually(lambda: cluster.describe(name)["dataset"]["relations"][0]["segments"] == 3)
    files = cluster.backup(name, allowed / "backups" / name)["files"]
    assert sum(each["rows"] for each in files) == 1004 + 1000 + 1 + 1
    assert sum(each["rows"] for each in files if each["name"].startswith("n-")) == 1004

    copy = "re" + name
    tags = cluster.restore(copy, allowed / "backups" / name)["tags"]
    assert [(each["name"], each["extra_bytes"] > 0) for each in tags] == [
        ("first", True),
        ("stale", False),
    ]
    assert values(cluster, copy + "@first", "gone") == [7]
    with pytest.raises(accrete.InputError, match="stale when it was tagged"):
        values(cluster, copy + "@stale", "twice")
    assert cluster.refresh(copy)["refreshed"] == ["twice"]
    assert len(values(cluster, copy, "twice")) == 1004
    assert len(values(cluster, copy + "@first", "twice")) == 1000

    cluster.backup(name + "@first", allowed / "backups" / copy)
    cluster.restore("one" + name, allowed / "backups" / copy)
    assert digests(cluster, "one" + name) == digests(cluster, name + "@first")


def test_a_parquet_file_says_how_to_get_its_rows_again(
    cluster: Any, name: str, tmp_path: Path
) -> None:
    cluster.load(name, {"n": {"x": [1, 2, 3]}})
    tag = cluster.tag(name, "paper")
    program = ".decl skip(x: number)\n.input skip\n?- n(x), !skip(x)."
    answer = cluster.query(program, tag, {"skip": [2]})
    cluster.load(name, {"n": {"x": [4]}}, append=True)
    cluster.fetch(answer.id, tmp_path)
    footer = (tmp_path / "answer.parquet").read_bytes().decode(errors="replace")
    made, _ = json.JSONDecoder().raw_decode(footer, footer.index('{"cluster_id"'))

    output = made.pop("output")
    assert made == answer.provenance()
    version = cluster.describe(tag)["dataset"]["relations"][0]["version"]
    assert made["inputs"] == [{"dataset": tag, "relation": "n", "version": version}]
    given = made["submission"]
    again = {key: given[key] for key in ("program", "datasets", "facts")}
    status = cluster._connection.json("POST", "queries", {"request_id": name, **again})
    rerun = cluster.attach(status["id"]).wait().status["outputs"]["answer"]
    assert output == {"relation": "answer", "rows": 2, "digest": rerun["digest"]}


def test_the_console_shows_a_tag_and_queries_it(browser: Any, cluster: Any, name: str) -> None:
    cluster.load(name, {"n": {"x": [4711]}})
    tag = cluster.tag(name, "paper")
    cluster.load(name, {"n": {"x": [815]}}, replace=True)
    browser.sign_in(cluster)
    browser.go(f"/datasets/{name}")
    browser.sees(".heading a", tag)
    browser.go(f"/datasets/{tag}")
    browser.sees(".output td", "4711")
    browser.click("Query it")
    browser.sees("option:checked", tag)
