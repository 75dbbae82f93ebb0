import time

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


@pytest.mark.xfail(strict=True, raises=accrete.AccreteError, reason="bug-backup-row-too-wide.md")
def test_a_row_of_nine_long_symbols_is_backed_up(cluster, allowed):
    cluster.load("wordy", {"note": {f"text{n}": [str(n) * 1_000_000] for n in range(9)}})
    cluster.backup("wordy", allowed / "backups" / "wordy")


@pytest.mark.xfail(strict=True, raises=accrete.AccreteError, reason="bug-drop-fails-backup.md")
def test_a_backup_outlives_a_drop(cluster, allowed):
    cluster.load("brief", {"halo": {"id": [1]}})
    target = {"request_id": "brief", "folder": str(allowed / "backups" / "brief")}
    plan = cluster._connection.json("POST", "backups", {"target": target, "dataset": "brief"})
    cluster.drop("brief")
    # The parts are deleted a little after the drop.
    for _ in range(60):
        task = {"target": target, "task": plan["tasks"][0]}
        cluster._connection.json("POST", "backups/tasks", task)
        time.sleep(1)
