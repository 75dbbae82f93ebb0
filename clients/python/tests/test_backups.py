import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import accrete


def test_a_restored_data_set_has_the_same_rows(cluster, allowed):
    cluster.load("original", {"halo": {"id": [2**63 - 1, -7], "mass": [0.5, 1e300]}})
    manifest = cluster.backup("original", allowed / "backups" / "one")
    assert sum(file["rows"] for file in manifest["files"]) == 2

    cluster.restore("copy", allowed / "backups" / "one")
    rows = cluster.query("?- halo(id, mass).", "copy")["answer"].tolist()
    assert sorted(rows) == [(-7, 1e300), (2**63 - 1, 0.5)]

    with pytest.raises(accrete.Forbidden, match="--backups"):
        cluster.backup("original", allowed / "elsewhere")


def test_a_commit_may_list_very_many_files(cluster, allowed):
    cluster.load("listed", {"halo": {"id": [1]}})
    target = {"request_id": "many", "folder": str(allowed / "backups" / "many")}

    def post(path, **body):
        return cluster._connection.json("POST", path, {"target": target, **body})

    plan = post("backups", dataset="listed")
    # Naming one file many times makes as long a request as writing so many would.
    files = [post("backups/tasks", task=plan["tasks"][0])] * 25_000
    manifest = post("backups/commit", dataset="listed", relations=plan["relations"], files=files)
    assert len(manifest["files"]) == len(files)


def test_a_data_set_of_many_loads_is_restored_in_one(cluster, allowed):
    columns = {f"a_rather_long_name_for_quantity_{n}": [n] for n in range(800)}
    for relation in "abcd":
        cluster.load("grown", {relation: columns})
    cluster.backup("grown", allowed / "backups" / "grown")
    cluster.restore("regrown", allowed / "backups" / "grown")


def test_larger_nodes_restore_more_names(tmp_path):
    """Release 0.1.0 let a data set grow so wide."""
    backups = tmp_path / "backups"
    backups.mkdir()
    options = accrete.command.options(
        dir=tmp_path / "cluster", nodes=1, threads=1, memory="4G", backups=backups
    )
    accrete.command.run("cluster", "start", *options)
    cluster = accrete.connect(tmp_path / "cluster")
    try:
        columns = {f"c{n}".ljust(1000, "x"): [n] for n in range(1300)}
        cluster.load("wide", {f"r{n}": columns for n in range(10)})
        cluster.backup("wide", backups / "wide")
        cluster.restore("again", backups / "wide")
    finally:
        cluster.stop()


def test_a_row_of_nine_long_symbols_is_backed_up(cluster, allowed):
    cluster.load("wordy", {"note": {f"text{n}": [str(n) * 1_000_000] for n in range(9)}})
    cluster.backup("wordy", allowed / "backups" / "wordy")
    cluster.restore("wordy-again", allowed / "backups" / "wordy")


def test_a_drop_fails_a_backup_and_leaves_it_unfinished(cluster, allowed):
    cluster.load("brief", {"halo": {"id": [1]}})
    folder = allowed / "backups" / "brief"
    target = {"request_id": "brief", "folder": str(folder)}
    plan = cluster._connection.json("POST", "backups", {"target": target, "dataset": "brief"})
    cluster.drop("brief")
    # The parts are deleted a little after the drop. Until then, every row is written.
    with pytest.raises(accrete.AccreteError, match="dropped or replaced during the backup"):
        for _ in range(60):
            task = {"target": target, "task": plan["tasks"][0]}
            assert cluster._connection.json("POST", "backups/tasks", task)["rows"] == 1
            time.sleep(1)
    with pytest.raises(accrete.AccreteError, match="not a complete backup"):
        cluster.restore("brief", folder)


@pytest.fixture
def cramped(tmp_path):
    """A cluster whose nodes see an empty file system of 4 MiB at `tmp_path / "backups"`."""
    backups = tmp_path / "backups"
    backups.mkdir()
    script = 'mount -t tmpfs -o size=4m none "$0" && exec "$@"'
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, backups]
    if subprocess.run(["env", *mounted, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs unshare, and leave to make a mount namespace")
    options = accrete.command.options(
        dir=tmp_path / "cluster", nodes=1, threads=1, memory="768M", backups=backups
    )
    start = [os.environ["ACCRETE_COMMAND"], "cluster", "start", *options]
    subprocess.run([*mounted, *start], check=True)
    cluster = accrete.connect(tmp_path / "cluster")
    yield cluster
    cluster.stop()


def test_one_analysts_backups_leave_room_for_anothers(cramped, tmp_path):
    def backups_made_by(analyst, tries):
        token = accrete.command.run("token", analyst, "--cluster", tmp_path / "cluster")["token"]
        cluster = accrete.connect(tmp_path / "cluster", token=token)
        made = 0
        with contextlib.suppress(accrete.AccreteError):
            while made < tries:
                cluster.backup("noise", tmp_path / "backups" / f"{analyst}-{made}")
                made += 1
        return made

    cramped.load("noise", {"value": {"x": np.random.default_rng(1).random(50_000)}})
    if not 0 < backups_made_by("greedy", 20) < 20:
        pytest.fail("the first analyst should make some backups, and then run out of room")
    assert backups_made_by("modest", 1) == 1


def test_a_restored_recipe_keeps_its_limits(cluster, allowed):
    cluster.load("limited", {"a": {"x": [1]}})
    program = ".decl s(x: number)\n.output s\ns(x) :- a(x)."
    cluster.query(program, "limited", save_as="limited", time_limit=1234, quota=1 << 24)
    cluster.backup("limited", allowed / "backups" / "limited")
    cluster.restore("relimited", allowed / "backups" / "limited")
    recipe = cluster._connection.json("GET", "datasets/relimited/relations/s/recipe")
    assert (recipe["time_limit_millis"], recipe["quota_bytes"]) == (1_234_000, 1 << 24)


def test_steady_appends_do_not_starve_a_backup(cluster, allowed):
    cluster.load("growing", {f"r{number}": {"x": [0]} for number in range(300)})
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(cluster.backup, "growing", allowed / "backups" / "growing")
        appends = 0
        while not backup.done() and appends < 300:
            appends += 1
            cluster.load("growing", {"r0": {"x": [appends]}}, append=True)
        backup.result()
    assert appends < 300


def test_the_order_of_restores_makes_no_save_stale(cluster, allowed):
    def save(dataset, output, source):
        rule = f".decl {output}(x: number) .output {output} {output}(x) :- {source}(x)."
        cluster.query(rule, source.split(".")[0], save_as=dataset, replace=True)

    names = ("whole", "middle", "cuts")
    cluster.load("whole", {"raw": {"x": [1]}})
    save("whole", "halo", "whole.raw")
    save("middle", "step", "whole.halo")
    save("cuts", "good", "middle.step")
    save("whole", "halo", "cuts.good")
    for name in names:
        cluster.refresh(name)
        cluster.backup(name, allowed / "backups" / name)
    for name in names:
        cluster.drop(name)
    for name in names:
        cluster.restore(name, allowed / "backups" / name)

    assert [cluster.refresh(name)["skipped"] for name in names] == [[], [], []]
