"""Which credentials the command and Python take for a cluster that is named by its addresses."""

import json
from pathlib import Path
from typing import Any

import pytest
from conftest import running

import accrete


def credentials_of(cluster: Any) -> Path:
    return Path(cluster.status()["nodes"][0]["data_dir"]).parent / "credentials"


def new_credentials(folder: Path) -> Path:
    places = ["--data", folder / "node0", "--credentials", folder / "credentials"]
    accrete.command.run("init", "--coordinators", "127.0.0.1:1", *places)
    return folder / "credentials"


def assert_reached(addresses: str) -> None:
    assert accrete.command.run("cluster", "status", "--cluster", addresses)["nodes"]
    assert accrete.connect(addresses).status()["nodes"]


@pytest.mark.parametrize("named_by", ["variable", "default"])
def test_a_stopped_local_cluster_does_not_claim_another_that_has_its_port(
    plain: Any, named_by: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, credentials = plain.status()["nodes"][0]["id"], credentials_of(plain)
    stopped = new_credentials(tmp_path / "stopped").parent
    layout = json.loads((credentials.parent / "cluster.json").read_text())
    layout["settings"]["tls"] = True
    (stopped / "cluster.json").write_text(json.dumps(layout))
    (tmp_path / ".accrete/ports").mkdir(parents=True)
    (tmp_path / ".accrete/ports" / address.split(":")[1]).symlink_to(stopped)
    monkeypatch.setenv("HOME", str(tmp_path))
    if named_by == "variable":
        monkeypatch.setenv("ACCRETE_CREDENTIALS", str(credentials))
        assert_reached(address)
    else:
        (tmp_path / ".accrete/credentials").symlink_to(credentials)
        assert_reached(address + ",127.0.0.1:1")
        assert_reached(address)


def test_init_and_recover_leave_a_stopped_local_clusters_credentials_alone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HOME", str(tmp_path))
    with running(tmp_path / "stopped", 1) as stopped:
        address = stopped.status()["nodes"][0]["id"]
    token = tmp_path / "stopped/credentials/operator.token"
    before = token.read_text()
    for command in ("init", "recover"):
        accrete.command.run(command, "--coordinators", address, "--data", tmp_path / "other")
        assert token.read_text() == before

    (tmp_path / "link").symlink_to(tmp_path / "stopped/node0")
    for own in ("stopped/node0/.", "link", "stopped/node0"):
        accrete.command.run("recover", "--coordinators", address, "--data", f"{tmp_path}/{own}")
        assert token.read_text() != before
        before = token.read_text()


def test_a_running_local_cluster_has_its_own_credentials(
    plain: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ACCRETE_CREDENTIALS", str(new_credentials(tmp_path)))
    assert_reached(plain.status()["nodes"][0]["id"] + ",127.0.0.1:1")
