"""Runs a node on a folder that an earlier release wrote."""

from __future__ import annotations

import contextlib
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support import eventually

import accrete

ARCHIVES = Path(__file__).resolve().parents[3] / "verification/stored-formats"

#: A stored node has a fixed address, so tests take turns, as in StoredAddress.java.
_TURN = ("127.0.0.1", 17410)


class StoredNode:
    """It may read `folder`, and write backups there."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.address = (folder / "address").read_text().strip()
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, threads: int = 1) -> Any:
        """Starts the node, or starts it again, and connects."""
        self.stop()
        command = [os.environ["ACCRETE_COMMAND"], "node", "--data", "data", "--memory", "1G"]
        command += ["--threads", str(threads), "--allow", ".", "--backups", "."]
        command += ["--listen", self.address, "--coordinators", self.address]
        home = {**os.environ, "HOME": str(self.folder)}
        self._process = subprocess.Popen(command, cwd=self.folder, env=home)
        eventually(self._listens)
        token = (self.folder / ".accrete/credentials/operator.token").read_text()
        cluster = accrete.connect("http://" + self.address, token=token)
        eventually(lambda: cluster.status()["ready"])
        return cluster

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def _listens(self) -> bool:
        assert self._process and self._process.poll() is None, "the node has exited"
        host, port = self.address.split(":")
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0


@contextlib.contextmanager
def stored_node(archive: str, folder: Path) -> Iterator[StoredNode]:
    subprocess.run(["tar", "-xzf", ARCHIVES / f"{archive}.tar.gz", "-C", folder], check=True)
    node = StoredNode(folder)
    with _await_turn():
        try:
            yield node
        finally:
            node.stop()


def _await_turn() -> socket.socket:
    deadline = time.monotonic() + 600
    while True:
        try:
            return socket.create_server(_TURN)
        except OSError:
            assert time.monotonic() < deadline, f"another process keeps {_TURN}"
            time.sleep(0.05)
