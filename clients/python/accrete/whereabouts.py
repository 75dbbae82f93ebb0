"""Finds a cluster and its credentials, by the same rules as the command line."""

import contextlib
import json
import os
import re
import socket
from dataclasses import dataclass, field
from pathlib import Path
from typing import Optional

from .errors import InputError, Unavailable

_ADDRESS = re.compile(r"([A-Za-z0-9.-]+|\[[0-9A-Fa-f:]+\]):\d{1,5}")
_LOOPBACK = re.compile(r"(?:127\.[\d.]+|localhost|\[::1\]):(\d+)")


@dataclass(frozen=True)
class Whereabouts:
    """Without a certificate, connections are plain. Only a local cluster has a folder."""

    addresses: list
    certificate: Optional[Path]
    folder: Optional[Path]
    token: str = field(repr=False)


def find(cluster, token, certificate):
    if cluster is None:
        cluster = os.environ.get("ACCRETE_CLUSTER")
    if not cluster:
        raise InputError(
            "which cluster? Give its folder or addresses, or set ACCRETE_CLUSTER.\n"
            "To start one on this machine: accrete.start(folder)"
        )
    name = ",".join(cluster) if isinstance(cluster, (list, tuple)) else os.fspath(cluster)
    addresses = [re.sub(r"^https?://|/.*", "", each.strip()) for each in name.split(",")]
    if os.path.isdir(name) or not all(map(_ADDRESS.fullmatch, addresses)):
        folder = Path(name).expanduser().resolve()
        addresses = [f"127.0.0.1:{node['port']}" for node in _layout(folder)["nodes"]]
    else:
        folder = _local_cluster_at(addresses)

    usual = os.environ.get("ACCRETE_CREDENTIALS", _home() / "credentials")
    credentials = folder / "credentials" if folder else Path(usual)
    pem = Path(certificate or os.environ.get("ACCRETE_CERTIFICATE") or credentials / "cluster.pem")
    if "://" in name:
        tls = name.startswith("https://")
    elif folder:
        tls = _layout(folder)["settings"]["tls"]
    else:
        # With a certificate, never plain text, which anybody on a dead node's port could answer.
        tls = not all(map(_LOOPBACK.fullmatch, addresses)) or os.path.isfile(pem)
    pinned = _certificate(pem) if tls else None
    return Whereabouts(addresses, pinned, folder, _token(token, credentials))


def _home():
    return Path.home() / ".accrete"


def _layout(folder):
    try:
        return json.loads((folder / "cluster.json").read_text())
    except OSError:
        raise Unavailable(
            f"there is no cluster in {folder}. Start one with accrete.start({str(folder)!r})"
        ) from None


def _local_cluster_at(addresses: list[str]) -> Optional[Path]:
    """Other clusters may take the ports of one that is stopped."""
    owners = [_owner(address) for address in addresses]
    need_not_run = "ACCRETE_CREDENTIALS" not in os.environ and len(set(owners)) == 1
    if need_not_run and owners[0] and (_home() / "credentials").exists():
        need_not_run = _is_running(owners[0]) or not any(map(_is_listened_on, addresses))
    return next((each for each in owners if each and (need_not_run or _is_running(each))), None)


def _owner(address: str) -> Optional[Path]:
    port = _LOOPBACK.fullmatch(address)
    link = port and _home() / "ports" / port[1]
    return link.resolve() if link and (link / "cluster.json").exists() else None


def _is_running(folder: Path) -> bool:
    for file in folder.glob("pids/*"):
        with contextlib.suppress(OSError, ValueError):
            os.kill(int(file.read_text()), 0)
            return True
    return False


def _is_listened_on(address: str) -> bool:
    host, _, port = address.rpartition(":")
    with contextlib.suppress(OSError), socket.create_connection((host.strip("[]"), int(port)), 1):
        return True
    return False


def _certificate(file):
    if not os.access(file, os.R_OK):
        raise Unavailable(
            f"cannot reach the cluster without its certificate, which is not at {file}\n"
            "Ask its operator for cluster.pem, and pass it as certificate=."
        )
    return file.resolve()


def _token(given, credentials):
    token = os.environ.get("ACCRETE_TOKEN") if given is None else given
    operator = credentials / "operator.token"
    if token is None:
        token = operator.read_text() if os.access(operator, os.R_OK) else ""
    return token.strip()
