"""A load can be watched from elsewhere: in the console, the command and the client."""

import contextlib
import os
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from support import eventually

import accrete
from accrete.loading import Loader
from accrete.progress import Bar


def printed(*arguments: Any) -> str:
    command = [os.environ["ACCRETE_COMMAND"], *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


@contextlib.contextmanager
def generating(cluster: Any, home: Path) -> Iterator[subprocess.Popen]:
    """The command, stopped as soon as it has said how far its load is."""
    arguments = ["generate", "deep-forest", "--rows", "20M", "--dataset", "f", "--cluster", home]
    with subprocess.Popen([os.environ["ACCRETE_COMMAND"], *arguments]) as command:
        try:
            eventually(lambda: [load for load in cluster.loads() if load["rows"]])
            # It reports only after a second, in which a fast machine could store everything.
            command.send_signal(signal.SIGSTOP)
            time.sleep(1)
            command.send_signal(signal.SIGCONT)
            eventually(lambda: cluster.loads()[0]["progress"])
            command.send_signal(signal.SIGSTOP)
            yield command
        finally:
            command.kill()


def test_a_load_is_followed_through_the_loss_of_a_node(
    browser: Any, doomed: Any, tmp_path: Path
) -> None:
    home = tmp_path / "cluster"
    browser.sign_in(doomed)
    browser.sees(".queue", "Nothing is running or waiting.")
    with generating(doomed, home) as command:
        [load] = doomed.loads()
        assert (load["dataset"], load["owner"], load["phase"]) == ("f", "operator", "storing")
        assert 0 < load["progress"] < 1
        assert printed("loads", "--cluster", home).split("\n")[1].split()[:2] == [
            load["id"],
            "storing",
        ]

        def done() -> str:
            return f"{int(100 * doomed.loads()[0]['progress'])}%"

        browser.sees(".loads .badge", "storing blocks")
        eventually(lambda: browser.texts(".loads td")[2:4] == [done(), "f"])
        assert browser.texts(".queue") == ["No query is running or waiting."]
        browser.go("#/datasets/f")
        browser.sees(".loading", "f is being loaded by operator.")
        browser.sees(".loading", f"is storing blocks, {done()}")
        eventually(lambda: browser.texts("main button:not([hidden])") == [])
        assert browser.texts("#trouble") == [""]

        browser.click(f"Load {load['id']}")
        browser.sees(".time td", "storing blocks")
        workers = [node for node in doomed.status()["nodes"] if not node["coordinator"]]
        os.kill(workers[0]["pid"], signal.SIGKILL)
        browser.sees(".recoveries td", workers[0]["name"])
        command.send_signal(signal.SIGCONT)
        assert command.wait() == 0

    browser.sees(".heading .badge", "committed")
    browser.sees(".time td", "clustering")
    [load] = doomed.loads()
    assert load["rows"] == sum(each["loaded_rows"] for each in doomed.datasets()[0]["relations"])
    assert ("Made again: " in browser.texts(".recoveries")[0]) == (load["remade_blocks"] > 0)
    assert doomed.load_profile(load["id"])["unrecorded"] == [workers[0]["name"]]
    for width in (400, 1280):
        browser.resize(width)
        eventually(lambda: browser.clipped() == [])
    browser.go("#/datasets/f")
    browser.sees(".card code", ".decl")
    assert browser.texts(".loading") == []

    report = printed("profile", "--load", load["id"], "--cluster", home)
    assert report.startswith(f"Load {load['id']} of f is committed after ")
    assert all(word in report for word in (workers[0]["name"], "storing blocks", "clustering"))


def test_an_analyst_sees_how_far_the_client_of_another_is(cluster: Any, folder: Path) -> None:
    token = accrete.command.run("token", "watcher", "--cluster", folder)["token"]
    watcher = accrete.connect(folder, token=token)
    dataset = "watched_" + uuid.uuid4().hex
    seen = []

    def progress() -> list[dict]:
        return [each for each in watcher.loads() if each["dataset"] == dataset and each["progress"]]

    def store(_load: str, _turn: int, piece: int) -> dict:
        if piece == 0:
            time.sleep(1.1)
        else:
            seen.extend(eventually(progress))
        return {"blocks": 0, "rows": 0}

    relation = {"name": "r", "columns": [{"name": "x", "type": "number"}]}
    Loader(cluster._connection, dataset, False, Bar(False))._run([relation], [0, 1], store)
    assert [(each["owner"], each["phase"], each["progress"]) for each in seen] == [
        ("operator", "storing", 0.5)
    ]
    with pytest.raises(accrete.Forbidden):
        watcher._connection.json("POST", f"loads/{seen[0]['id']}/progress", {"stored": 1})
    with pytest.raises(accrete.NotFound, match="there is no load 99999999; see accrete loads"):
        watcher.load_profile("99999999")
    cluster.drop(dataset)
