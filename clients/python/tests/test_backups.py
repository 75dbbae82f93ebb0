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
