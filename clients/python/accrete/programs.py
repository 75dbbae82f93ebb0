"""Programs as the cluster takes them: a text, with the user's files that it includes."""

import posixpath
import re
from pathlib import Path

import numpy as np

from .errors import InputError

_COMMENT = r"//[^\n]*(?![^\n])|/\*(?:(?!\*/).)*\*/"

#: Comments and strings come first, so that an `.include` inside one is passed over.
_INCLUDE = re.compile(
    rf'{_COMMENT}|"(?:\\.|[^"\\\n])*"|\.include(?:\s|{_COMMENT})*"([^"\n]*)"', re.DOTALL
)


class ProgramWarning(UserWarning):
    """A program runs, but probably not as it was meant to; or an output is empty or has merged rows."""


class Generated(str):
    """A program that the client wrote, which includes only the library's files."""


def with_includes(name, text):
    """The cluster looks in its library for whatever is not a file here."""
    includes = {}
    unread = [] if isinstance(text, Generated) else [(name, text)]
    while unread:
        includer, source = unread.pop()
        for written in filter(None, _INCLUDE.findall(source)):
            for file in _candidates(posixpath.dirname(includer), written):
                if file not in includes and Path(file).is_file():
                    includes[file] = Path(file).read_text(encoding="utf-8")
                    unread.append((file, includes[file]))
    return {"name": name, "text": text, "includes": includes}


def _candidates(folder: str, written: str) -> list[str]:
    """A part of the library may include any other, and the user's copy of each comes first."""
    files = [posixpath.join(folder, written)]
    if written.startswith("parts/") and not Path(files[0]).is_file():
        parts = folder if posixpath.basename(folder) == "parts" else posixpath.join(folder, "parts")
        files += [posixpath.join(parts, each.name) for each in sorted(Path(parts).glob("*.dl"))]
    return [posixpath.normpath(file) for file in files]


def context(dataset=None, params=None, use=None):
    """The fields that say which data sets a program reads, and what its parameters are."""
    return {
        "datasets": [dataset] if isinstance(dataset, str) else list(dataset or []),
        "parameters": {name: _text(name, value) for name, value in (params or {}).items()},
        "use": use,
    }


def _text(name, value):
    """Gives a parameter the value that it would have in a row, which `str` alone does not."""
    if isinstance(value, np.ndarray):
        value = value[()]
    if isinstance(value, np.floating):
        if np.isfinite(value) and float(value) != value:
            raise InputError(f"parameter {name} would be rounded. Convert it to float64 yourself.")
        return repr(float(value))
    try:
        return (value if isinstance(value, bytes) else str(value).encode()).decode()
    except UnicodeError:
        raise InputError(f"parameter {name} is not UTF-8. Give it as a row in `facts`.") from None
