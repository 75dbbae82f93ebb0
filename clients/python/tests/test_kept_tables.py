"""Tags and backups keep their tables for as long as they should, and are charged for them once."""

from __future__ import annotations

import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from conftest import running
from support import eventually

import accrete


def test_tags_of_unchanged_relations_leave_their_owner_room_to_load(plain: Any) -> None:
    columns = {name: np.random.default_rng(1).random(100_000) for name in "wxyz"}
    plain.load("box", {f"field{number}": columns for number in range(12)})
    for week in range(20):
        plain.tag("box", f"week{week}")
    time.sleep(1.1)  # The leader counts once a second.
    assert plain.load("other", {"note": {"x": [1]}})["relations"][0]["rows"] == 1


def test_refused_backups_use_up_none_of_their_analysts_share(plain: Any, tmp_path: Path) -> None:
    plain.load("small", {"n": {"x": [1]}})
    for _ in range(1400):
        with pytest.raises(accrete.AccreteError, match="--backups"):
            plain.backup("small", tmp_path / "elsewhere")


def test_a_backup_outlasts_the_repartitioning_of_a_refreshed_relation(tmp_path: Path) -> None:
    with running(tmp_path / "cluster", 1, backups=tmp_path) as cluster:
        cluster.load("box", {"n": {"x": range(0, 20_000, 2)}})
        program = ".decl top(x: number)\n.output top\ntop(x) :- n(x), !n(x + 1)."
        saving = cluster.query(program, "box", save_as="box")
        cluster.load("box", {"n": {"x": [1]}}, append=True)
        (refresh,) = cluster.refresh("box")["queries"]
        for query in (saving.id, refresh["id"]):  # Their answers would keep the tables.
            cluster._connection.call("DELETE", f"queries/{query}?request_id=forget{query}")
        target = {"request_id": "monday", "folder": str(tmp_path / "monday")}

        def post(path: str, **body: object) -> Any:
            return cluster._connection.json("POST", path, {"target": target, **body})

        plan = post("backups", dataset="box")
        before = cluster.status()["partitions"]
        cluster.stop()
        cluster = accrete.start(tmp_path / "cluster", threads=before // 2 + 1, memory="1G")
        eventually(lambda: cluster.status()["partitions"] != before)
        # An append waits until the relation has been rewritten without its tombstones.
        cluster.load("box", {"top": np.zeros((0, 1), int)}, append=True)
        time.sleep(8)  # Tables that nothing keeps are deleted by then.
        files = [post("backups/tasks", task=task) for task in plan["tasks"]]
        assert sum(file["rows"] for file in files) == 10_001 + 9_999


def test_a_backup_keeps_the_recipe_of_a_tag_that_is_removed(cluster: Any, allowed: Path) -> None:
    program = ".decl n(x: number) .output n n(%d)."
    cluster.query(program % 1, save_as="untagged")
    cluster.tag("untagged", "old")
    cluster.query(program % 2, save_as="untagged", replace=True)
    folder = allowed / "backups" / "untagged"

    def post(path: str, **body: object) -> Any:
        target = {"request_id": "untagged", "folder": str(folder)}
        return cluster._connection.json("POST", path, {"target": target, **body})

    plan = post("backups", dataset="untagged")
    assert post("backups", dataset="untagged") == plan
    files = [post("backups/tasks", task=task) for task in plan["tasks"]]
    cluster.untag("untagged", "old")
    time.sleep(1)  # A recipe that nothing names is deleted by then.
    post("backups/commit", dataset="untagged", relations=plan["relations"], files=files)

    cluster.restore("retagged", folder)
    assert list(cluster.dataset("retagged@old").rows("n")["x"]) == [1]
    assert len(list(folder.glob("recipe-*"))) == 2
