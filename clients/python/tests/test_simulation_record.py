"""What a data set records of its simulation, and what follows from that."""

import shutil
import uuid

import pytest

import accrete

h5py = pytest.importorskip("h5py")

from made_up_simulation import SNAPSHOTS, write_simulation  # noqa: E402

GALAXY = {"galaxy": [(SNAPSHOTS - 1) * 10**12]}


@pytest.fixture(params=["nodes", "here"])
def place(request, allowed, tmp_path):
    """A new simulation, which the nodes may read or may not, and a name for its data set."""
    folder = allowed / tmp_path.name if request.param == "nodes" else tmp_path / "run"
    write_simulation(folder)
    return folder, tmp_path.name


@pytest.fixture
def run(allowed, tmp_path):
    write_simulation(allowed / tmp_path.name)
    return allowed / tmp_path.name, tmp_path.name


def numbers(dataset):
    return [snapshot["number"] for snapshot in dataset["simulation"]["snapshots"]]


def set_header(folder, pattern, **values):
    for chunk in folder.glob(pattern):
        with h5py.File(chunk, "a") as file:
            file["Header"].attrs.update(values)


def test_an_append_is_refused_once_a_loaded_snapshot_is_rewritten(cluster, place):
    folder, name = place
    assert numbers(cluster.load_simulation(name, folder, snapshots="8-10,12")) == [8, 9, 10, 12]
    with h5py.File(folder / "groups_009/fof_subhalo_tab_009.1.hdf5", "a") as file:
        file["Subhalo/SubhaloMass"][0] += 1
    with pytest.raises(accrete.InputError, match="snapshot 9: it has been rewritten"):
        cluster.load_simulation(name, folder, append=True)


def test_subhaloes_that_were_sorted_anew_are_refused(cluster, run):
    folder, name = run
    for chunk in folder.glob("groups_023/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            file["Subhalo/SubhaloIDMostbound"][:] += 5
    with pytest.raises(accrete.InputError, match="not in order of binding energy"):
        cluster.load_simulation(name, folder, snapshots=23)


def begin(cluster, name, folder, snapshots):
    """Stores an append's rows over plain HTTP, and returns what commits them."""
    post = cluster._connection.json
    source = post("POST", "sources/simulation", {"folder": str(folder), "snapshots": snapshots})
    request = {"request_id": str(uuid.uuid4()), "dataset": name, "append": True}
    load = post("POST", "loads", {**request, "relations": source["relations"]})["id"]
    blocks = sum(post("POST", f"loads/{load}/tasks", task)["blocks"] for task in source["tasks"])
    return lambda: post("POST", f"loads/{load}/commit", {"blocks": blocks})


def test_of_two_appends_that_each_fit_only_the_first_commits(cluster, run):
    folder, name = run
    cluster.load_simulation(name, folder, snapshots=(0, 9))
    set_header(folder, "*_010/*.hdf5", Time=0.9)
    first, second = begin(cluster, name, folder, "10"), begin(cluster, name, folder, "11")
    assert numbers(second()) == [*range(10), 11]
    with pytest.raises(accrete.InputError, match="out of order"):
        first()


def test_the_record_outlives_a_backup(cluster, run, allowed):
    folder, name = run
    recorded = cluster.load_simulation(name, folder, snapshots=(0, 9))["simulation"]
    cluster.backup(name, allowed / "backups" / name)
    assert cluster.restore(name + "-again", allowed / "backups" / name)["simulation"] == recorded
    set_header(folder, "*/*.hdf5", BoxSize=500.0)
    with pytest.raises(accrete.InputError, match="another run"):
        begin(cluster, name + "-again", folder, "10")


def test_rows_from_elsewhere_never_pass_for_the_simulations(cluster, run):
    folder, name = run
    cluster.load_simulation(name, folder, snapshots="3,5")
    with pytest.raises(accrete.InputError, match="holds a simulation's snapshots"):
        cluster.load(name, {"member": [(1, 4, 7)]}, append=True)
    program = ".decl member(particle: number, snapshot: number, halo: number) .output member"
    cluster.query(program + " member(1, 3, 1). member(1, 5, 2).", save_as=name, replace=True)
    with pytest.raises(accrete.QueryFailed, match="snapshot 4 is missing"):
        cluster.query("lineage", name, {"galaxy": [2]})


def test_a_data_set_with_no_record_gets_one_when_its_types_are_stated(cluster, place):
    folder, name = place
    cluster.load_simulation(name + "-new", folder, snapshots="0-16,19-23")
    cluster.query(".output member, ranked, catalogue, scale", name + "-new", save_as=name)
    with pytest.raises(accrete.QueryFailed, match="snapshot 17 is missing"):
        cluster.query("lineage", name, GALAXY)
    with pytest.raises(accrete.InputError, match="State them once"):
        cluster.load_simulation(name, folder, append=True)
    stated = cluster.load_simulation(name, folder, snapshots=(0, 16), types=[1], append=True)
    assert numbers(stated) == [*range(17), *range(19, 24)]
    assert numbers(cluster.load_simulation(name, folder, append=True)) == list(range(24))


@pytest.mark.parametrize("kept", [[*range(17), *range(19, 24)], list(range(2, 24, 3))])
def test_snapshots_with_gaps_give_what_they_would_if_numbered_in_a_row(cluster, run, kept):
    folder, name = run
    packed = folder.with_name(name + "-packed")
    packed.mkdir()
    for place, number in enumerate(kept):
        for chunk in folder.glob(f"*_{number:03d}/*"):
            shutil.copy(chunk, packed / chunk.name.replace(f"_{number:03d}", f"_{place:03d}"))
    cluster.load_simulation(name, folder, snapshots=",".join(map(str, kept)))
    cluster.load_simulation(packed.name, packed)

    def renumbered(halo):
        return -1 if halo < 0 else kept[halo // 10**12] * 10**12 + halo % 10**12

    for program in ["lineage", "gadget4-trees", "sublink-trees", "overlap-trees"]:
        output, facts = ("ancestor", GALAXY) if program == "lineage" else ("halo", None)
        last = facts and {"galaxy": [(len(kept) - 1) * 10**12]}
        expected = cluster.query(program, packed.name, last)[output].tolist()
        with pytest.warns(accrete.ProgramWarning, match="not loaded: (17-18|3-4,6-7,.*,21-22)"):
            found = cluster.query(program, name, facts)[output].tolist()
        assert {row[:2] for row in found} == {tuple(map(renumbered, row[:2])) for row in expected}


def test_a_snapshot_with_no_haloes_still_counts(cluster, run):
    folder, name = run
    for emptied in ["021", "022"]:
        counts = ["Ngroups_ThisFile", "Ngroups_Total", "Nsubhalos_ThisFile", "Nsubhalos_Total"]
        set_header(folder, f"groups_{emptied}/*", **dict.fromkeys(counts, 0))
    cluster.load_simulation(name, folder)
    assert len(cluster.query("lineage", name, GALAXY)["ancestor"]) == 1
    links = cluster.query("sublink-trees", name)["halo"]
    assert set(links[links["snapshot"] == 20]["descendant"].tolist()) == {-1}


def test_the_catalogue_is_joined_by_halo_alone(cluster, run):
    folder, name = run
    cluster.load_simulation(name, folder, snapshots=(22, 23))
    cluster.load(name, {"infall": {**GALAXY, "snapshot": [7]}})
    rows = cluster.dataset(name).rows("infall", ["catalogue.mass", "catalogue.snapshot"])
    assert rows.array().tolist() == [(1500.0, 23)]
    members = cluster.dataset(name).rows("member", ["catalogue"], limit=1)
    assert members.array().dtype.names == (
        "catalogue_particles",
        "catalogue_mass",
        "catalogue_host",
    )


def test_an_append_that_its_files_cannot_vouch_for_needs_a_word(cluster, place):
    folder, name = place
    cluster.load_simulation(name, folder, snapshots=(21, 22))
    for loaded in list(folder.glob("*_02[12]")):
        shutil.rmtree(loaded)
    assert numbers(cluster.load_simulation(name, folder, snapshots=23, append=True)) == [21, 22, 23]
    for loaded in list(folder.glob("*_023")):
        shutil.rmtree(loaded)
    with pytest.raises(accrete.InputError, match="(?s)may be from another run.*same_run=True"):
        cluster.load_simulation(name, folder, snapshots=20, append=True)
    stated = cluster.load_simulation(name, folder, snapshots=20, append=True, same_run=True)
    assert numbers(stated) == [20, 21, 22, 23]


def test_a_replacement_is_compared_with_the_snapshots_that_it_leaves(cluster, place):
    folder, name = place
    cluster.load_simulation(name, folder, snapshots=(21, 23))
    for other in [each for each in folder.iterdir() if not each.match("*_02[01]")]:
        shutil.rmtree(other)
    with pytest.raises(accrete.InputError, match="may be from another run"):
        cluster.load_simulation(name, folder, replace=True)
    stated = cluster.load_simulation(name, folder, replace=True, same_run=True)
    assert numbers(stated) == [20, 21, 22, 23]
