"""Only a relation's recorded origin lets a refresh or a change of snapshots delete its rows."""

from __future__ import annotations

import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from catalogue_model import numbers, stored_rows
from stored_folders import stored_node

import accrete

h5py = pytest.importorskip("h5py")
pytest.importorskip("pandas")

import made_up_simulation  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")

FIELDS = ["Subhalo/*"]


@pytest.fixture
def name() -> str:
    return "o" + uuid.uuid4().hex[:8]


@pytest.fixture
def run(allowed: Path, name: str) -> Path:
    """Snapshot 0 has no haloes, and only snapshot 5 has SubhaloSpin."""
    folder = allowed / name
    made_up_simulation.write_simulation(folder)
    for chunk in folder.glob("groups_005/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            if "Subhalo" in file:
                file["Subhalo/SubhaloSpin"] = file["Subhalo/SubhaloMass"][:]
    return folder


def origins(cluster: Any, dataset: str) -> dict[str, str]:
    relations = cluster.describe(dataset)["dataset"]["relations"]
    return {each["name"]: each.get("origin") for each in relations}


def notes(cluster: Any, dataset: str, relation: str) -> str:
    return " ".join(cluster.query(f"?- {relation}(x).", dataset).status["notes"])


def begin_append(cluster: Any, name: str, run: Path, snapshot: int) -> Callable[[], object]:
    """Stores the rows of an append, and returns what commits them."""
    post = cluster._connection.json
    chosen = {"folder": str(run), "snapshots": str(snapshot), "fields": FIELDS}
    source = post("POST", "sources/simulation", chosen)
    begin = {"dataset": name, "append": True, "relations": source["relations"]}
    load = "loads/" + post("POST", "loads", {"request_id": uuid.uuid4().hex, **begin})["id"]
    receipts = [post("POST", load + "/tasks", task) for task in source["tasks"]]
    return lambda: post("POST", load + "/commit", {"blocks": sum(r["blocks"] for r in receipts)})


def test_a_relation_that_is_dropped_during_an_append_stays_dropped(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots=6, fields=FIELDS)
    commit = begin_append(cluster, name, run, 7)
    cluster.drop(name, "member")
    cluster.drop(name, "SubhaloMass")
    commit()
    assert not {"member", "SubhaloMass"} & origins(cluster, name).keys()
    assert {row[0] for row in stored_rows(cluster, name, "scale")} == {6, 7}


@pytest.mark.parametrize("order", [(4, 5), (5, 4)])
def test_appends_in_either_order_record_which_snapshots_have_a_field(
    cluster: Any, run: Path, name: str, order: tuple[int, int]
) -> None:
    cluster.load_simulation(name, run, snapshots=0, fields=FIELDS)
    for commit in [begin_append(cluster, name, run, number) for number in order]:
        commit()
    assert cluster.describe(name)["dataset"]["simulation"]["lacking"] == {"SubhaloSpin": "4"}
    assert {row[0] // 10**12 for row in stored_rows(cluster, name, "SubhaloSpin")} == {5}


def test_rows_that_were_appended_to_a_simulations_relation_are_never_dropped(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots="3-5")
    own = {(3 * 10**12 + 77, 1.5), (4 * 10**12 + 77, 1.5)}
    cluster.load(name, {"stellar": sorted(own)}, append=True)
    cluster.drop_snapshots(name, 3)
    assert stored_rows(cluster, name, "stellar") == own
    cluster.load(name, {"velocity": sorted(own)}, append=True)
    with pytest.raises(accrete.InputError, match="rows were appended to velocity"):
        cluster.drop_snapshots(name, 4)


def test_nothing_is_appended_to_what_is_left_of_a_forgotten_run(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots=6)
    for relation in ("member", "ranked", "scale"):
        cluster.drop(name, relation)
    with pytest.raises(accrete.InputError, match="not known to be of this run"):
        cluster.load_simulation(name, run, snapshots=7, append=True)


def test_a_restore_into_a_simulation_adds_nothing_to_its_run(
    cluster: Any, allowed: Path, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots="3-6")
    for relation in ("member", "catalogue"):
        cluster.drop(name, relation)
        cluster.load_simulation(name + relation, run, snapshots="3-4")
        for other in origins(cluster, name + relation).keys() - {relation}:
            cluster.drop(name + relation, other)
        cluster.backup(name + relation, allowed / "backups" / (name + relation))
    with pytest.raises(accrete.InputError, match="other snapshots"):
        cluster.restore(name, allowed / "backups" / (name + "member"))
    cluster.restore(name, allowed / "backups" / (name + "catalogue"))
    rows = stored_rows(cluster, name, "catalogue")
    cluster.drop_snapshots(name, 3)
    assert stored_rows(cluster, name, "catalogue") == rows


def test_a_restore_keeps_a_relation_refused_whose_input_was_dropped(
    cluster: Any, allowed: Path, name: str
) -> None:
    cluster.load(name, {"a": {"x": [1]}, "b": {"x": [1]}, "c": {"x": [1]}})
    cluster.query(".decl s(x: number)\n.output s\ns(x) :- a(x).", name, save_as=name)
    cluster.drop(name, "a")
    cluster.load(name, {"b": {"x": [2]}}, append=True)
    cluster.drop(name, "b")
    cluster.backup(name, allowed / "backups" / name)
    cluster.restore("re" + name, allowed / "backups" / name)
    for dataset in (name, "re" + name):
        with pytest.raises(accrete.InputError, match="is stale"):
            notes(cluster, dataset, "s")


class TestEarlierReleases:
    """Opens what verification/stored-formats/make-origins kept."""

    @pytest.fixture(scope="class")
    def kept(self, tmp_path_factory: pytest.TempPathFactory) -> Path:
        return tmp_path_factory.mktemp("origins")

    @pytest.fixture(scope="class")
    def old(self, kept: Path) -> Iterator[Any]:
        with stored_node("origins-6", kept) as node:
            yield node.start()

    def test_relations_that_shared_a_table_are_read_together_and_grow_apart(self, old: Any) -> None:
        both = ".decl both(x: number)\n.output both\nboth(x) :- one.a(x).\nboth(x) :- two.a(x)."
        assert len(old.query(both, ["one", "two"])["both"]["x"]) == 40
        old.load("two", {"a": {"x": [220]}}, append=True)
        assert stored_rows(old, "two", "a") == numbers(range(200, 221))
        assert stored_rows(old, "two@early", "a") == numbers(range(200, 220))
        assert stored_rows(old, "one", "a") == numbers(range(100, 120))

    def test_a_refresh_deletes_no_rows_that_may_have_been_appended(
        self, old: Any, kept: Path
    ) -> None:
        old.restore("again", kept / "saved-backup")
        for dataset, refreshed in {"saved": ["plain"], "restored": [], "again": []}.items():
            old.load(dataset, {"a": {"x": [4]}}, append=True)
            assert old.refresh(dataset)["refreshed"] == refreshed
            assert stored_rows(old, dataset, "grown") == numbers([1, 2, 3, 99])

    @pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="journal/bugs/restore-forgets-appends.md"
    )
    def test_a_save_that_only_grows_is_refreshed(self, old: Any, kept: Path) -> None:
        old.restore("growing", kept / "saved-backup")
        old.load("growing", {"a": {"x": [4]}}, append=True)
        assert "plain" in old.refresh("growing")["refreshed"]

    def test_a_drop_of_snapshots_deletes_only_the_runs_rows(self, old: Any, kept: Path) -> None:
        old.restore("box2", kept / "box-backup")
        with pytest.raises(accrete.InputError, match="whether stellar"):
            old.drop_snapshots("box2", 4)
        schema = ".decl stellar(halo: number, mass: float)\n.input stellar"
        old.load("box2", {"stellar": []}, schema=schema, append=True)
        for dataset in ("box", "box2"):
            old.tag(dataset, "unrelated")
            with pytest.raises(accrete.InputError, match="velocity with rows of your own"):
                old.drop_snapshots(dataset, 4)
            old.tag(dataset, "origins-checked")
            old.drop_snapshots(dataset, 4)
            own = {name for name, origin in origins(old, dataset).items() if origin != "simulated"}
            assert own == {"stellar", "SubhaloKind"}
            assert stored_rows(old, dataset, "stellar") == {(4 * 10**12, 1.5)}
            assert stored_rows(old, dataset, "SubhaloKind") == {(4 * 10**12, 7)}
            assert {row[0] // 10**12 for row in stored_rows(old, dataset, "GroupMass")} == {5, 6}

    def test_a_save_with_no_recipe_never_goes_stale_in_silence(self, old: Any, kept: Path) -> None:
        assert "kept no record" in notes(old, "unrecorded", "copy")
        old.backup("unrecorded", kept / "later")
        old.restore("later", kept / "later")
        old.load("later", {"a": {"x": [4]}}, append=True)
        old.load("unrecorded", {"a": {"x": [4]}}, replace=True)
        for dataset in ("later", "unrecorded"):
            with pytest.raises(accrete.InputError, match="is stale"):
                notes(old, dataset, "copy")


def test_a_backup_without_recipes_gets_a_note_until_its_owner_vouches(tmp_path: Path) -> None:
    with stored_node("origins-2", tmp_path) as node:
        old = node.start()
        assert "kept no record" in notes(old, "unrecorded", "copy")
        old.restore("again", tmp_path / "unrecorded-backup")
        assert "kept no record" in notes(old, "again", "copy")
        old.load("again", {"a": {"x": [4]}}, append=True)
        assert "kept no record" in notes(old, "again", "copy")
        old.load("again", {"copy": []}, schema=".decl copy(x: number)\n.input copy", append=True)
        assert notes(old, "again", "copy") == ""


def test_equal_outputs_of_an_old_save_grow_apart(tmp_path: Path) -> None:
    with stored_node("origins-2", tmp_path) as node:
        old = node.start()
        old.load("unrecorded", {"copy": {"x": [4]}, "twin": {"x": [5]}}, append=True)
        assert old.query("?- copy(x), !twin(x).", "unrecorded")["answer"]["x"].tolist() == [4]


def test_that_note_outlives_a_tag_a_backup_and_a_drop(tmp_path: Path) -> None:
    with stored_node("origins-2", tmp_path) as node:
        old = node.start()
        old.restore("again", tmp_path / "unrecorded-backup")
        old.load("again", {"a": {"x": [4]}}, append=True)
        old.tag("again", "grown")
        old.backup("again", tmp_path / "later")
        old.restore("later", tmp_path / "later")
        old.drop("again", "a")
        for dataset in ("again", "again@grown", "later", "later@grown"):
            assert "kept no record" in notes(old, dataset, "copy"), dataset


SNAPSHOTS = """
    .decl member(particle: number, snapshot: number, halo: number) .input member{}
    .decl recorded(snapshot: number, factor: float) .input recorded(snapshots_of="member")
    .decl s(x: number) .output s s(x) :- recorded(x, _), member(_, _, _)."""


def test_a_tag_has_its_own_snapshots(cluster: Any, run: Path, name: str) -> None:
    cluster.load_simulation(name, run, snapshots="5-6")
    cluster.tag(name, "paper")
    cluster.load_simulation(name, run, snapshots=0, append=True)
    answer = cluster.query(SNAPSHOTS.format(f'(dataset="{name}@paper")'), name)
    assert sorted(answer["s"]["x"]) == [5, 6]


def test_a_refresh_takes_no_dropped_scale_for_empty(cluster: Any, run: Path, name: str) -> None:
    cluster.load_simulation(name, run, snapshots="5-6")
    cluster.query(SNAPSHOTS.format(""), name, save_as=name)
    cluster.drop(name, "scale")
    assert cluster.refresh(name)["skipped"] == ["s"]
    assert stored_rows(cluster, name, "s") == numbers([5, 6])


def test_the_whole_box_reads_only_a_simulations_own_catalogue(
    cluster: Any, run: Path, name: str
) -> None:
    cluster.load_simulation(name, run, snapshots="0-6")
    cluster.query("overlap-trees", name, save_as=name + "trees")
    both = [name, name + "trees"]
    assert 0 in cluster.query("accretion-histories", both)["accretion_history"]["snapshot"]
    cluster.load(name, {"catalogue": {"name": ["M31"]}}, replace=True)
    assert 0 not in cluster.query("accretion-histories", both)["accretion_history"]["snapshot"]
