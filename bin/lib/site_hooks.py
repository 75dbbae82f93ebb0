"""Keeps the journal out of the site's search, where it would outrank the users' pages."""

import json
from pathlib import Path


def on_post_build(config):
    path = Path(config["site_dir"], "search", "search_index.json")
    index = json.loads(path.read_text())
    index["docs"] = [part for part in index["docs"] if not part["location"].startswith("journal/")]
    path.write_text(json.dumps(index))
