"""Programs as the cluster takes them: a text, with the user's files that it includes."""

import posixpath
import re
from pathlib import Path

import numpy as np

from .errors import InputError

_COMMENT = r"//[^\r\n]*(?![^\r\n])|/\*(?:(?!\*/).)*\*/"

_STRING = r'"(?:\\.|[^"\\\n])*"'
_UNDECODED = re.compile("[\udc80-\udcff]")

#: Comments and strings come first, so that an `.include` inside one is passed over.
_INCLUDE = re.compile(rf'{_COMMENT}|{_STRING}|\.include(?:\s|{_COMMENT})*"([^"\n]*)"', re.DOTALL)


class ProgramWarning(UserWarning):
    """A program runs, but probably not as it was meant to; or an output is empty or has merged rows."""


class Generated(str):
    """A program that the client wrote, which includes only the library's files."""


def read(file: Path) -> str:
    """A comment may be in any encoding. In a string, bytes that are replaced would change a symbol."""
    text = file.read_text(encoding="utf-8", errors="surrogateescape")
    for token in re.finditer(f"{_COMMENT}|{_STRING}", text, re.DOTALL):
        if token[0].startswith('"') and _UNDECODED.search(token[0]):
            line = text.count("\n", 0, token.start()) + 1
            raise InputError(f"{file}:{line}: this string is not UTF-8. Save the program as UTF-8.")
    return _UNDECODED.sub("\ufffd", text)


def with_includes(name, text):
    """The cluster looks in its library for whatever is not a file here."""
    includes = {}
    places = {}
    unread = [] if isinstance(text, Generated) else [(name, Path(name).parent, text)]
    while unread:
        includer, folder, source = unread.pop()
        for written in filter(None, _INCLUDE.findall(source)):
            for path in _candidates(includer, folder, written):
                # The cluster knows a file by its path as text, but `..` leaves a link's target.
                known = posixpath.normpath(posixpath.join(posixpath.dirname(includer), path))
                file = folder / path if (folder / path).parent.is_dir() else Path(known)
                file = file.parent.resolve() / file.name
                if places.setdefault(known, file) != file:
                    raise InputError(
                        f"{known} could be either {places[known]} or {file}."
                        " Include one of them by that path."
                    )
                if known not in includes and file.is_file():
                    includes[known] = read(file)
                    unread.append((known, file.parent, includes[known]))
    return {"name": name, "text": text, "includes": includes}


def _candidates(includer: str, folder: Path, written: str) -> list[str]:
    """A part of the library may include any other, and the user's copy of each comes first."""
    if not written.startswith("parts/") or (folder / written).is_file():
        return [written]
    parts = "" if Path(includer).parent.name == "parts" else "parts/"
    return [parts + each.name for each in sorted((folder / parts).glob("*.dl"))]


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
