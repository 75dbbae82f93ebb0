"""Runs the `accrete` command, which has the file readers and starts local clusters."""

import importlib.metadata
import json
import os
import shutil
import subprocess
import warnings
from pathlib import Path
from urllib.parse import unquote, urlparse

from .errors import AccreteError, InputError, Unavailable

_BY_EXIT_CODE = {2: InputError, 3: Unavailable}


def run(*arguments, environment=None):
    """Returns what the command prints as JSON, or raises its error."""
    done = subprocess.run(
        [_executable(), *map(str, arguments), "--json"],
        env={**os.environ, **(environment or {})},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        encoding="utf-8",
        errors="replace",
        # Interrupting a notebook's cell signals its whole group, which must not hold the nodes.
        start_new_session=True,
    )
    if done.returncode != 0:
        raise _BY_EXIT_CODE.get(done.returncode, AccreteError)(_message(done))
    for line in done.stderr.splitlines():
        if line.startswith("Leaving out "):
            warnings.warn(line)
    return json.loads(done.stdout)


def options(**values):
    """Options from keywords. None and False are left out, and a list repeats its option."""
    return [
        f"--{name.replace('_', '-')}" + ("" if each is True else f"={each}")
        for name, value in values.items()
        for each in (value if isinstance(value, list) else [value])
        if each is not None and each is not False
    ]


def environment_for(whereabouts, addresses):
    """Other users can read a process's arguments, so the token travels in its environment."""
    scheme = "https://" if whereabouts.certificate else "http://"
    return {
        "ACCRETE_CLUSTER": ",".join(scheme + address for address in addresses),
        "ACCRETE_TOKEN": whereabouts.token,
        "ACCRETE_CERTIFICATE": str(whereabouts.certificate or ""),
    }


def _message(done):
    """The error alone, without the notes that the command printed on its way there."""
    try:
        return json.loads(done.stdout)["error"]
    except (ValueError, KeyError):
        return done.stderr.strip()


def _executable():
    beside = (str(folder.parent.parent / "bin" / "accrete") for folder in _origins())
    for candidate in (os.environ.get("ACCRETE_COMMAND"), "accrete", *beside):
        if candidate and shutil.which(candidate):
            return candidate
    raise AccreteError(
        "this needs the accrete command. Put it on the PATH, or name it in ACCRETE_COMMAND."
    )


def _origins():
    """Where clients/python may be: around this file, or where pip installed it from."""
    yield Path(__file__).resolve().parent.parent
    for distribution in importlib.metadata.distributions(name="accrete"):
        url = urlparse(json.loads(distribution.read_text("direct_url.json") or "{}").get("url", ""))
        if url.scheme == "file":
            yield Path(unquote(url.path))
