"""The furthest that this user has seen a cluster get. See "Positions" in docs/reference/api.md."""

import contextlib
import hmac
import os
import re
import threading
import zlib
from pathlib import Path

HEADER = "Accrete-Position"

_TEXT = re.compile(r"(([0-9a-f]{16})\.[0-9a-f]{16}\.([0-9]+))\.([0-9]+)")


class PositionMemory:
    """Safe for any thread. It shares its files with the command, one for each token."""

    def __init__(self, token: str) -> None:
        name = hmac.new(bytes(1), token.encode(), "sha256").hexdigest()[:32]
        self._file = Path.home() / ".accrete" / "seen" / name
        self._lock = threading.Lock()
        self._cluster, self._version = "", 0
        self.furthest = ""
        with contextlib.suppress(OSError, ValueError):
            self._advance(self._file.read_text())

    def note(self, text: str) -> None:
        # A user with no home to write in is served as a new client is.
        with self._lock, contextlib.suppress(OSError):
            if self._advance(text):
                self._file.parent.mkdir(parents=True, exist_ok=True)
                draft = self._file.with_suffix(f".{os.getpid()}")
                draft.write_text(text)
                draft.replace(self._file)

    def _advance(self, text: str) -> bool:
        fields = _TEXT.fullmatch(text)
        if not fields or zlib.crc32(fields[1].encode()) != int(fields[4]):
            return False
        if fields[2] == self._cluster and int(fields[3]) <= self._version:
            return False
        self.furthest, self._cluster, self._version = text, fields[2], int(fields[3])
        return True
