"""From a simulation's raw output to its merger trees."""

import shutil

import pytest

import accrete

pytest.importorskip("h5py")
from made_up_simulation import SNAPSHOTS, write_simulation


def rows(dataset):
    return {relation["name"]: relation["rows"] for relation in dataset["relations"]}


@pytest.fixture(params=["nodes", "here"])
def place(request, allowed, tmp_path):
    """A new folder, which the nodes may read or may not."""
    folder = allowed / tmp_path.name if request.param == "nodes" else tmp_path
    return folder, folder.name


def test_appending_adds_only_the_new_snapshots(cluster, place):
    folder, name = place
    haloes = write_simulation(folder)
    whole = rows(cluster.load_simulation(name + "-whole", folder))
    assert whole["catalogue"] == len(haloes) and whole["scale"] == SNAPSHOTS

    assert rows(cluster.load_simulation(name, folder, snapshots=(3, 9), append=True))["scale"] == 7
    assert rows(cluster.load_simulation(name, folder, append=True)) == whole
    assert rows(cluster.load_simulation(name, folder, append=True)) == whole


def test_a_bad_chunk_loads_nothing(cluster, place):
    folder, name = place
    write_simulation(folder)
    chunk = folder / "snapdir_017/snapshot_017.1.hdf5"
    chunk.write_bytes(chunk.read_bytes()[:-100])
    with pytest.raises(accrete.InputError, match="017.1.hdf5: the file is cut short"):
        cluster.load_simulation(name, folder)
    chunk.unlink()
    with pytest.raises(
        accrete.InputError, match="(?s)017.1.hdf5: this chunk is missing.*snapshots="
    ):
        cluster.load_simulation(name, folder)
    assert name not in [dataset["name"] for dataset in cluster.datasets()]
    assert rows(cluster.load_simulation(name, folder, snapshots=range(17)))["scale"] == 17


def test_nodes_follow_no_link_out_of_their_folders(cluster, allowed, tmp_path):
    folder = allowed / "linked"
    write_simulation(folder)
    chunk = folder / "snapdir_020/snapshot_020.1.hdf5"
    chunk.symlink_to(shutil.move(chunk, tmp_path))
    with pytest.raises(accrete.Forbidden):
        cluster._connection.json("POST", "sources/simulation", {"folder": str(folder)})


def test_an_append_creates_the_data_set_and_errors_speak_python(cluster):
    assert rows(cluster.load("begun", {"r": [1]}, append=True)) == {"r": 1}
    with pytest.raises(accrete.InputError, match="append=True") as error:
        cluster.load("begun", {"r": [2]})
    assert "--" not in str(error.value)
