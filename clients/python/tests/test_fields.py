"""Fields that are added later or are in only some snapshots, and catalogues without particles."""

from __future__ import annotations

import shutil
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from catalogue_model import stored_rows

import accrete

h5py = pytest.importorskip("h5py")
pytest.importorskip("pandas")

from field_model import write_run_with_mini_snapshots  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")

VMAX, POTENTIAL = "Subhalo/SubhaloVmax", "PartType1/Potential"


@pytest.fixture
def name() -> str:
    return "f" + uuid.uuid4().hex[:8]


@pytest.fixture
def run(allowed: Path, name: str) -> Path:
    return write_run_with_mini_snapshots(allowed / name)


@pytest.fixture(params=["nodes", "here"])
def anywhere(request: Any, allowed: Path, tmp_path: Path, name: str) -> Path:
    return write_run_with_mini_snapshots((allowed if request.param == "nodes" else tmp_path) / name)


def described(cluster: Any, name: str) -> Any:
    return cluster.describe(name)["dataset"]


def snapshots_of(cluster: Any, name: str, relation: str) -> set[int]:
    return {row[0] // 10**12 for row in stored_rows(cluster, name, relation)}


def finish(cluster: Any, load: str, tasks: list[Any]) -> Callable[[], object]:
    """Stores a load's rows, and returns what commits them."""
    post = cluster._connection.json
    blocks = sum(post("POST", f"loads/{load}/tasks", task)["blocks"] for task in tasks)
    return lambda: post("POST", f"loads/{load}/commit", {"blocks": blocks})


def test_a_field_is_added_without_touching_anything_else(
    cluster: Any, anywhere: Path, name: str
) -> None:
    before = cluster.load_simulation(name, anywhere, snapshots="4-6")["relations"]
    more = {"snapshots": "4-6", "fields": [VMAX, POTENTIAL], "append": True}
    after = cluster.load_simulation(name, anywhere, **more)
    versions = {each["name"]: each["version"] for each in after["relations"]}
    assert all(versions[each["name"]] == each["version"] for each in before)
    assert stored_rows(cluster, name, "SubhaloVmax") == stored_rows(cluster, name, "velocity")
    assert after["simulation"]["lacking"] == {"PartType1_Potential": "5"}
    assert cluster.load_simulation(name, anywhere, **more)["version"] == after["version"]
    asked = cluster.query("?- PartType1_Potential(7, s, _).", name)
    assert sorted(asked["answer"]["s"].tolist()) == [4, 6]
    assert "not loaded for these snapshots, so it has no rows there: 5." in asked.status["notes"][0]


def test_bad_files_add_nothing_and_lose_nothing(cluster: Any, run: Path, name: str) -> None:
    version = cluster.load_simulation(name, run, snapshots="4-6", fields=POTENTIAL)["version"]

    def refused(words: str, **how: Any) -> None:
        with pytest.raises(accrete.InputError, match=words):
            cluster.load_simulation(name, run, **{"snapshots": "4-6", **how})

    refused("matches Subhalo/Vmx", append=True, fields="Subhalo/Vmx")
    for chunk in run.glob("snapdir_004/*"):
        with h5py.File(chunk, "a") as file:
            del file["PartType1/Potential"]
    for snapshots in ["4-6", "4"]:
        refused("lack PartType1_Potential, which the data", replace=True, snapshots=snapshots)
    with h5py.File(run / "groups_006/fof_subhalo_tab_006.0.hdf5", "a") as file:
        file["Subhalo/SubhaloMass"][0] += 1
    shutil.rmtree(run / "snapdir_006")
    refused("snapshot 6: .* another run", append=True, fields=VMAX)
    (run / "groups_005/fof_subhalo_tab_005.1.hdf5").unlink()
    refused("this chunk is missing", append=True, fields=VMAX)
    assert described(cluster, name)["version"] == version


def test_a_field_whose_type_changes_is_named(cluster: Any, anywhere: Path, name: str) -> None:
    for chunk in anywhere.glob("groups_005/*"):
        with h5py.File(chunk, "a") as file:
            file["Subhalo/SubhaloSpin"] = file["Subhalo/SubhaloLen"][:]
    with pytest.raises(accrete.InputError, match="SubhaloSpin: the snapshots differ in the type"):
        cluster.load_simulation(name, anywhere, snapshots="4-5", fields="Subhalo/SubhaloSpin")


def test_a_field_does_not_join_a_relation_of_ones_own(cluster: Any, run: Path, name: str) -> None:
    cluster.load_simulation(name, run, snapshots=4)
    schema = ".decl SubhaloVmax(halo: number, value: float)\n.input SubhaloVmax"
    cluster.load(name, {"SubhaloVmax": [(1, 2.0)]}, schema=schema)
    with pytest.raises(accrete.InputError, match="a relation of your own"):
        cluster.load_simulation(name, run, snapshots=4, append=True, fields=VMAX)
    assert stored_rows(cluster, name, "SubhaloVmax") == {(1, 2.0)}


def test_a_dropped_snapshot_keeps_no_rows_of_a_field_that_came_meanwhile(
    cluster: Any, run: Path, name: str
) -> None:
    post = cluster._connection.json
    loaded = cluster.load_simulation(name, run, snapshots="4-6")
    wanted = {"folder": str(run), "snapshots": "4-6", "fields": [VMAX]}
    source = post("POST", "sources/simulation", {**wanted, **cluster._snapshots_in(loaded)})
    begin = {"request_id": name, "dataset": name, "append": True, "relations": source["relations"]}
    add_field = finish(cluster, post("POST", "loads", begin)["id"], source["tasks"])
    cluster.drop_snapshots(name, 4)
    with pytest.raises(accrete.AccreteError, match="no longer has it"):
        add_field()

    drop = {"request_id": name + "drop", "snapshots": "5"}
    version = described(cluster, name)["version"]
    begun = post("POST", f"datasets/{name}/snapshot-drops?if_match={version}", drop)
    cluster.load_simulation(name, run, snapshots="5-6", append=True, fields=VMAX)
    with pytest.raises(accrete.AccreteError, match="no longer as it was"):
        finish(cluster, begun["id"], [])()
    assert snapshots_of(cluster, name, "SubhaloVmax") == {5, 6}


def test_catalogues_load_and_grow_without_particles(
    cluster: Any, anywhere: Path, name: str
) -> None:
    cluster.load_simulation(name + "whole", anywhere, snapshots="5-7", fields=VMAX)
    shutil.rmtree(anywhere / "snapdir_004")
    with pytest.raises(accrete.InputError, match="say catalogues_only=True"):
        cluster.load_simulation(name, anywhere, snapshots="4-6")
    cluster.load_simulation(name, anywhere, snapshots="4-6", catalogues_only=True)
    cluster.load_simulation(name, anywhere, snapshots="4-7", append=True, fields=VMAX)
    cluster.drop_snapshots(name, 4)
    loaded = cluster.load_simulation(name, anywhere, snapshots=5, replace=True)
    assert loaded["simulation"]["catalogues_only"]
    assert "member" not in {each["name"] for each in loaded["relations"]}
    for each in ["catalogue", "scale", "velocity", "SubhaloVmax"]:
        assert stored_rows(cluster, name, each) == stored_rows(cluster, name + "whole", each)


def test_one_particles_path_is_a_small_query(cluster: Any, run: Path, name: str) -> None:
    cluster.load_simulation(name, run)
    cluster.query("gadget4-trees", name, save_as=name)
    in_stages = cluster.source("particle-path") + '\n.pragma "disable-passes" "fuse-strata"'
    staged = cluster.query(in_stages, name, facts={"particle": [2]})
    for _ in range(5):
        small = cluster.query("particle-path", name, facts={"particle": [2]})
    assert "(a small query)" in str(small.profile())
    path = small["particle_path"].tolist()
    assert len(path) > 10 and path == staged["particle_path"].tolist()
