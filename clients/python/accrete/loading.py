"""Loads that go through the HTTP API: begin, store in parallel at many nodes, commit."""

import contextlib
import threading
import time
import uuid
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from .connection import Connection, change, path
from .errors import AccreteError, Conflict

_THREADS = 8
_SECONDS_BETWEEN_REPORTS = 1


def in_parallel(work, items):
    """Yields `work(turn, item)` in order. What has not begun is dropped at the first failure."""
    pool = ThreadPoolExecutor(_THREADS)
    try:
        yield from pool.map(work, range(len(items)), items)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


class _StoredFraction:
    """Tells the cluster how much of a load is stored. The load does not wait for that."""

    def __init__(self, connection: Connection, load: str) -> None:
        self._connection = connection
        self._target = path("loads", load, "progress")
        self._told = time.monotonic()
        self._telling = threading.Thread()

    def update(self, fraction: float) -> None:
        now = time.monotonic()
        if now - self._told >= _SECONDS_BETWEEN_REPORTS and not self._telling.is_alive():
            self._told = now
            self._telling = threading.Thread(target=self._tell, args=[fraction], daemon=True)
            self._telling.start()

    def _tell(self, fraction: float) -> None:
        # If it matters, the load's own requests meet the same.
        with contextlib.suppress(AccreteError):
            self._connection.json("POST", self._target, {"stored": fraction}, costly=True)


class Loader:
    """One load. Nothing of it can be seen unless all of it is stored."""

    def __init__(
        self, connection, dataset, append, bar, replace: bool = False, version: "str | None" = None
    ):
        """`version` is that on which a replacement was decided."""
        self._replace = replace
        self._condition = {} if version is None else {"if_match": version}
        self._connection = connection
        self._dataset = dataset
        self._append = append
        self._bar = bar

    def upload(self, tables):
        def store(load, number, piece):
            table, rows = piece
            target = path("loads", load, "relations", table.name, "blocks", number)
            return self._post(target, table.block(rows), number)

        pieces = [(table, rows) for table in tables if table.rows for rows in table.slices()]
        return self._run([table.schema for table in tables], pieces, store)

    def have_nodes_read(self, kind, files):
        try:
            return self.have_nodes_make(kind, files)
        except Conflict:
            return self.have_nodes_make(kind, {**files, "compare_every_byte": True})

    def have_nodes_make(self, kind, description):
        """`kind` is one of the API's sources. Returns None if it has nothing to load."""

        def store(load, turn, task):
            return self._post(path("loads", load, "tasks"), task, turn)

        source = self._post(path("sources", kind), description)
        relations = source["relations"]
        for name in source["left_out"]:
            warnings.warn(f"Leaving out {name}: the nodes have no file for it")
        if relations:
            return self._run(relations, source["tasks"], store, repeatable=True)
        # Perhaps only the planning node lacks the new snapshots.
        checks = path("sources", "checks")
        list(in_parallel(lambda turn, task: self._post(checks, task, turn), source["tasks"]))
        return None

    def drop_snapshots(self, snapshots: str) -> dict:
        target = path("datasets", self._dataset, "snapshot-drops", **self._condition)
        drop = {"request_id": str(uuid.uuid4()), "snapshots": snapshots}
        return self._finish(self._post(target, drop)["id"], [], None)

    def _run(self, relations, pieces, store, repeatable=False):
        begin = {"dataset": self._dataset, "append": self._append, "relations": relations}
        begin.update(request_id=str(uuid.uuid4()), repeatable=repeatable, replace=self._replace)
        load = self._post(path("loads", **self._condition), begin)["id"]
        return self._finish(load, pieces, store)

    def _finish(self, load: str, pieces: list, store: "Callable | None") -> dict:
        blocks = rows = 0
        by_split = {}
        stored = _StoredFraction(self._connection, load)
        try:
            receipts = in_parallel(lambda turn, piece: store(load, turn, piece), pieces)
            for done, receipt in enumerate(receipts, 1):
                blocks += receipt["blocks"]
                rows += receipt["rows"]
                stored.update(done / len(pieces))
                self._bar.show(done / len(pieces), f"{self._dataset}: {rows:,} rows stored")
                for split in [receipt.get("split"), *receipt.get("further_splits", [])]:
                    by_split[split] = pieces[done - 1]
            for lost in self._lost_while_clustering(load, blocks):
                list(in_parallel(lambda turn, split: store(load, turn, by_split[split]), lost))
        except BaseException:
            # A courtesy: the cluster would also let the load expire.
            with contextlib.suppress(AccreteError):
                self._connection.call("DELETE", change("loads", load))
            raise
        loaded = self._post(change("loads", load, "commit"), {"blocks": blocks})
        self._bar.show(1, f"{self._dataset}: {rows:,} rows stored")
        return loaded

    def _lost_while_clustering(self, load: str, blocks: int) -> Iterator[list[str]]:
        """Yields the splits that a lost node took with it, until the rows are clustered."""
        close = path("loads", load, "close")
        while not (status := self._post(close, {"blocks": blocks}))["ended"]:
            done = status["progress"]
            self._bar.show(done, f"{self._dataset}: {'clustering' if done < 1 else 'copying'}")
            yield status["lost_splits"]

    def _post(self, target, body, turn=0):
        return self._connection.json("POST", target, body, turn=turn, costly=True)
