"""Backups through the HTTP API: begin, have many nodes write a file each, commit."""

import uuid

from .loading import in_parallel


def write(connection, dataset, folder, bar):
    """Returns the backup's manifest."""
    target = {"request_id": str(uuid.uuid4()), "folder": folder}

    def post(path, turn=0, **body):
        return connection.json("POST", path, {"target": target, **body}, turn=turn, costly=True)

    plan = post("backups", dataset=dataset)
    files = []
    for file in in_parallel(lambda i, task: post("backups/tasks", i, task=task), plan["tasks"]):
        files.append(file)
        bar.show(len(files) / len(plan["tasks"]), f"{dataset}: {len(files):,} files written")
    return post("backups/commit", dataset=dataset, relations=plan["relations"], files=files)
