"""Links to the console."""

import hashlib
import os
import tempfile
from pathlib import Path
from urllib.parse import quote, urlsplit

from .connection import Connection


def link(connection: Connection) -> str:
    """Without TLS a browser cannot tell a node from an impostor, so the page is a local file."""
    invitation = connection.json("POST", "invitations")
    if not invitation.get("plain_node"):
        return invitation["url"]
    page = connection.call("GET", "console")
    folder = Path.home() / ".accrete" / "console"
    folder.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    folder.mkdir(mode=0o700, exist_ok=True)
    file = folder / f"{hashlib.sha256(page).hexdigest()[:32]}.html"
    with tempfile.NamedTemporaryFile(dir=folder, delete=False) as draft:
        draft.write(page)
    os.replace(draft.name, file)
    node = quote(invitation["plain_node"], safe=":")
    return f"{file.as_uri()}?node={node}#{urlsplit(invitation['url']).fragment}"
