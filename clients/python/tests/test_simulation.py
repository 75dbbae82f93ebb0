"""From a simulation's raw output to its merger trees."""

import os
import shutil
import subprocess

import pytest

import accrete

h5py = pytest.importorskip("h5py")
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


def test_stars_are_loaded_for_every_snapshot_or_for_none(cluster, place):
    folder, name = place
    write_simulation(folder)
    for chunk in folder.glob("snapdir_005/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            for count in ["NumPart_ThisFile", "NumPart_Total"]:
                file["Header"].attrs[count] = [*file["Header"].attrs[count], 0, 0, 1]
            file["Header"].attrs["NumPart_Total"] += [0, 0, 0, 0, 1]
            file["PartType4/ParticleIDs"] = [10_001 + int(chunk.suffixes[0][1:])]
    for chunk in folder.glob("groups_005/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            for lengths in {"Group/GroupLenType", "Subhalo/SubhaloLenType"}:
                file[lengths] = [[*row, 0, 0, 0] for row in file.pop(lengths)[:]]

    def load(dataset, first, last):
        loaded = cluster.load_simulation(dataset, folder, snapshots=(first, last), append=True)
        return {"star", "stellar"} & set(rows(loaded))

    assert load(name, 3, 4) == {"star", "stellar"}
    with pytest.raises(accrete.InputError, match="snapshot 5 cannot give star"):
        load(name, 3, 6)
    assert load(name + "-stripped", 4, 5) == set()
    assert load(name + "-stripped", 4, 6) == set()


def test_velocities_are_loaded_for_every_snapshot_or_for_none(cluster, place):
    folder, name = place
    write_simulation(folder)
    for chunk in folder.glob("groups_020/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            del file["Subhalo/SubhaloVmax"]

    def load(dataset, first, last):
        loaded = cluster.load_simulation(dataset, folder, snapshots=(first, last), append=True)
        return rows(loaded).get("velocity")

    assert load(name, 19, 19) > 0
    with pytest.raises(accrete.InputError, match="snapshot 20 cannot give velocity"):
        load(name, 19, 20)
    assert load(name + "-mixed", 19, 21) is None
    assert load(name + "-stripped", 20, 20) == 0
    assert load(name + "-stripped", 20, 21) == 0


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


def test_the_command_prints_only_its_own_words(cluster, folder, tmp_path):
    write_simulation(tmp_path)
    load = ["load", "untyped", "--simulation", tmp_path, "--types", "5", "--cluster", folder]
    done = subprocess.run([os.environ["ACCRETE_COMMAND"], *load], capture_output=True, text=True)
    note, error, remedy = done.stderr.splitlines()
    assert done.returncode == 2 and "on this machine" in note and "only the types [1]" in error
    with pytest.raises(accrete.InputError) as raised:
        cluster.load_simulation("untyped", tmp_path, types=[5])
    assert str(raised.value) == f"{error}\n{remedy}"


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
    words, command = str(error.value).split("(accrete ")
    assert "--" not in words
    assert command == "drop begun --relation r)"


QUESTIONS = "main-branch progenitors forests particle-lineage formation-time mergers ex-situ infall"
LARGEST = (SNAPSHOTS - 1) * 10**12


@pytest.fixture(scope="module")
def made_up(cluster, allowed):
    """The descendants of a simulation that is loaded as `toy`."""
    descendants = write_simulation(allowed / "toy")
    cluster.load_simulation("toy", allowed / "toy")
    return descendants


def pairs(array, first, second):
    return dict(zip(array[first].tolist(), array[second].tolist()))


def joined(files, dataset):
    """A dataset's rows in all of the chunks that have it."""
    values = []
    for name in sorted(files):
        with h5py.File(name) as file:
            values += file[dataset][:].tolist() if dataset in file else []
    return values


@pytest.mark.parametrize("program", ["gadget4-trees", "sublink-trees", "overlap-trees"])
def test_each_way_of_linking_finds_the_made_up_descendants(cluster, made_up, program):
    assert pairs(cluster.query(program, "toy")["halo"], "id", "descendant") == made_up


@pytest.mark.filterwarnings("ignore:.* is empty")
def test_the_questions_follow_with_no_glue_one_by_one_or_all_at_once(cluster, made_up):
    facts = {"galaxy": [LARGEST, LARGEST + 1]}
    programs = ["gadget4-trees", "merger-tree", "lineage", *QUESTIONS.split()]
    at_once = cluster.query("\n".join(f'.include "{name}"' for name in programs), "toy", facts)

    cluster.query("gadget4-trees", "toy", save_as="toy")
    for name in programs[1:]:
        answer = cluster.query(name, "toy", None if name == "forests" else facts)
        for output in answer:
            assert sorted(answer[output].tolist()) == sorted(at_once[output].tolist()), output
    assert {name for name in at_once if not len(at_once[name])} == {
        "ex_situ",
        "star_origin",
        "infall",
    }


def test_gadget4s_own_descendants_and_main_progenitors(cluster, gadget4):
    cluster.load_simulation("gadget4", gadget4)
    answer = cluster.query("gadget4-trees", "gadget4")
    found = pairs(answer["halo"], "id", "descendant")
    written = {}
    for snapshot in range(23):
        files = gadget4.glob(f"groups_{snapshot:03d}/subhalo_desc_*.hdf5")
        for number, later in enumerate(joined(files, "Subhalo/DescSubhaloNr")):
            written[snapshot * 10**12 + number] = (
                -1 if later < 0 else (snapshot + 1) * 10**12 + later
            )
    assert len(written) == 1279 and {halo: found[halo] for halo in written} == written

    trees = list(gadget4.glob("treedata/trees.*.hdf5"))
    columns = ["SnapNum", "SubhaloNr", "TreeID", "TreeMainProgenitor"]
    snapshots, numbers, tree, main = (joined(trees, "TreeHalos/" + name) for name in columns)
    ids = [snapshot * 10**12 + number for snapshot, number in zip(snapshots, numbers)]
    starts = joined(trees, "TreeTable/StartOffset")
    written = {ids[row]: ids[starts[tree[row]] + at] for row, at in enumerate(main) if at >= 0}
    assert pairs(answer["tree_main_progenitor"], "halo", "progenitor") == written


def test_a_tree_is_drawn_with_its_main_branch_in_one_column(cluster, made_up):
    pytest.importorskip("matplotlib").use("agg")
    program = '.include "gadget4-trees"\n.include "merger-tree"'
    answer = cluster.query(program, "toy", {"galaxy": [LARGEST, LARGEST + 1]})
    with pytest.raises(accrete.InputError, match="galaxy="):
        accrete.plot_tree(answer)
    links, main, others = accrete.plot_tree(answer, LARGEST).collections

    def reaches(halo):
        return halo == LARGEST or (halo != -1 and reaches(made_up[halo]))

    points = [tuple(point) for dots in (main, others) for point in dots.get_offsets().tolist()]
    assert len(set(points)) == sum(map(reaches, made_up)) == len(links.get_segments()) + 1
    snapshots = sorted(snapshot for _, snapshot in main.get_offsets().tolist())
    assert snapshots == list(range(SNAPSHOTS - len(snapshots), SNAPSHOTS))


@pytest.mark.parametrize("name, relation", [("particle-lineage", "member"), ("infall", "velocity")])
@pytest.mark.filterwarnings("ignore:.* is empty")
def test_a_snapshot_that_only_the_trees_have_fails(cluster, allowed, made_up, name, relation):
    late, trees = f"late-{name}", f"trees-{name}"
    cluster.query("gadget4-trees", "toy", save_as=trees)
    cluster.load_simulation(late, allowed / "toy", snapshots=str(SNAPSHOTS - 1))
    with pytest.raises(accrete.QueryFailed, match=f"which {relation} lacks"):
        cluster.query(name, [late, trees], {"galaxy": [LARGEST]})
    if relation == "velocity":
        advised = {"galaxy": [LARGEST], "velocity_scale": [(s, 0.0) for s in range(SNAPSHOTS)]}
        assert len(cluster.query(name, [late, trees], advised)["peak"]) == 2
