"""A plain model of data sets, and the changes that are made to it and to a cluster alike."""

from __future__ import annotations

import itertools
import random
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import accrete

Rows = frozenset[tuple[Any, ...]]

#: Most look like a simulation's. Each has one column.
OWN_NAMES = ["a", "b", "SubhaloKind", "GroupNotes", "stellar"]
SAVED_NAMES = ["s0", "s1", "s2"]
FIELDS = ["Group/GroupN*", "Subhalo/*nd"]
SNAPSHOTS = range(4, 10)

_stamps = itertools.count()

#: What a load of each snapshot alone gives. All histories use the same run.
_SNAPSHOT_ROWS: dict[int, dict[str, Rows]] = {}


@dataclass(frozen=True)
class Relation:
    """`stamp` changes with the rows. A saved relation is `reads[0]` less `reads[1]`, if any."""

    rows: Rows
    simulated: bool = False
    reads: tuple[tuple[str, int], ...] = ()
    appended: bool = False
    stamp: int = field(default_factory=lambda: next(_stamps))

    def having(self, rows: Rows) -> Relation:
        return replace(self, rows=rows, stamp=next(_stamps))


Version = dict[str, Relation]


def numbers(values: Any) -> Rows:
    return frozenset((each,) for each in values)


def stored_rows(cluster: Any, dataset: str, relation: str) -> Rows:
    frame = cluster.preview(dataset, relation, rows=10**6)
    return frozenset(frame.itertuples(index=False, name=None))


def is_stale(version: Version, name: str) -> bool:
    return any(
        source not in version or version[source].stamp != stamp or is_stale(version, source)
        for source, stamp in version[name].reads
    )


def derived(version: Version, sources: list[str]) -> Relation:
    first = numbers(row[0] for row in version[sources[0]].rows)
    rows = first.difference(*(version[each].rows for each in sources[1:]))
    return Relation(rows, reads=tuple((each, version[each].stamp) for each in sources))


class History:
    """One data set and its tags. Each step does nothing where it does not apply."""

    def __init__(self, cluster: Any, name: str, now: Version, folder: Path, seed: int) -> None:
        self.cluster, self.name, self.now, self.folder = cluster, name, dict(now), folder
        self.chance = random.Random(seed)
        self.tags: dict[str, Version] = {}
        self.snapshots: set[int] = set()
        self.serial = itertools.count()
        self.of_snapshot = {number: self._read_alone(number) for number in SNAPSHOTS}

    def load(self) -> None:
        name, rows = self.chance.choice(OWN_NAMES), self._some_rows()
        self._load(name, rows, replace=name in self.now)
        self.now[name] = Relation(rows)

    def append(self) -> None:
        for name in self._pick(self._unary()):
            rows, old = self._some_rows(), self.now[name]
            self._load(name, rows, append=True)
            if rows:
                self.now[name] = replace(old.having(old.rows | rows), appended=True)

    def drop(self) -> None:
        others = sorted(self.now.keys() - {"catalogue", "scale", "Group", "road"})
        for name in self._pick(others if len(self.now) > 1 else []):
            self.cluster.drop(self.name, name)
            del self.now[name]

    def save(self) -> None:
        name = self.chance.choice(SAVED_NAMES)
        earlier = OWN_NAMES + SAVED_NAMES[: SAVED_NAMES.index(name)]
        usable = [
            each for each in self._unary() if each in earlier and not is_stale(self.now, each)
        ]
        if sources := self._pick(usable, self.chance.randint(1, 2)):
            body = ", !".join(f"{each}(x)" for each in sources)
            program = f".decl {name}(x: number)\n.output {name}\n{name}(x) :- {body}."
            self.cluster.query(program, self.name, save_as=self.name, replace=True)
            self.now[name] = derived(self.now, sources)

    def refresh(self) -> None:
        self.cluster.refresh(self.name)
        for name in SAVED_NAMES:
            if name in self.now and is_stale(self.now, name) and not self.now[name].appended:
                sources = [source for source, _ in self.now[name].reads]
                if all(each in self.now and not is_stale(self.now, each) for each in sources):
                    self.now[name] = derived(self.now, sources)

    def tag(self) -> None:
        if len(self.tags) == 2:
            (removed,) = self._pick(sorted(self.tags))
            self.cluster.untag(self.name, removed)
            del self.tags[removed]
        tag = f"t{next(self.serial)}"
        self.cluster.tag(self.name, tag)
        self.tags[tag] = dict(self.now)

    def restore(self) -> None:
        """Goes on with a restored copy, in which queries are refused the same relations."""
        refused, copy = self._refused(), f"copy{next(self.serial)}"
        self.cluster.backup(self.name, self.folder / copy)
        self.cluster.restore(copy, self.folder / copy)
        self.name = copy
        assert self._refused() == refused

    def add_snapshot(self) -> None:
        if not self.snapshots and "stellar" in self.now:
            return
        for number in self._pick(sorted(set(SNAPSHOTS) - self.snapshots)):
            self._load_snapshot(self.name, number, append=bool(self.snapshots))
            for name, rows in self.of_snapshot[number].items():
                if not self.snapshots:
                    self.now[name] = Relation(rows, simulated=True)
                elif rows and name in self.now and self.now[name].simulated:
                    self.now[name] = self.now[name].having(self.now[name].rows | rows)
            self.snapshots.add(number)
            self._read_snapshot(number)

    def replace_snapshot(self) -> None:
        for number in self._pick(sorted(self.snapshots)[: len(self.snapshots) - 1]):
            self._load_snapshot(self.name, number, replace=True)
            for name, old in self.now.items():
                if old.simulated:
                    self.now[name] = old.having(old.rows)
            self._read_snapshot(number)

    def drop_snapshot(self) -> None:
        for number in self._pick(sorted(self.snapshots)[: len(self.snapshots) - 1]):
            self.cluster.drop_snapshots(self.name, number)
            self.snapshots.remove(number)
            for name, old in self.now.items():
                if old.simulated:
                    self.now[name] = old.having(old.rows - self._rows_of(name, number))

    def check(self) -> None:
        tagged = {f"{self.name}@{tag}": version for tag, version in self.tags.items()}
        for dataset, version in {self.name: self.now, **tagged}.items():
            listed = self.cluster.describe(dataset)["dataset"]["relations"]
            for name, relation in version.items():
                assert stored_rows(self.cluster, dataset, name) == relation.rows, (dataset, name)
            assert {each["name"]: each["stale"] for each in listed} == {
                name: is_stale(version, name) for name in version
            }

    def check_queries(self) -> None:
        for name in self._unary():
            if not is_stale(self.now, name):
                assert self._ask(name) == self.now[name].rows, name

    def _read_snapshot(self, number: int) -> None:
        """Follows each load of a whole snapshot."""

    def _rows_of(self, name: str, number: int) -> Rows:
        return self.of_snapshot[number][name]

    def _refused(self) -> list[str]:
        refused = []
        for name in self._unary():
            try:
                assert self._ask(name) == self.now[name].rows, name
            except accrete.InputError as error:
                assert is_stale(self.now, name) and "is stale" in str(error)
                refused.append(name)
        return refused

    def _ask(self, name: str) -> Rows:
        return numbers(self.cluster.query(f"?- {name}(x).", self.name)["answer"]["x"].tolist())

    def _unary(self) -> list[str]:
        names = [each for each in OWN_NAMES + SAVED_NAMES if each in self.now]
        return [each for each in names if not self.now[each].simulated]

    def _pick(self, choices: list[Any], most: int = 1) -> list[Any]:
        return self.chance.sample(choices, min(most, len(choices)))

    def _some_rows(self) -> Rows:
        """They look like the ids of haloes."""
        ids = [snapshot * 10**12 + halo for snapshot in SNAPSHOTS for halo in range(8)]
        return numbers(self._pick(ids, self.chance.choice([0, 1, 12, 12])))

    def _load(self, name: str, rows: Rows, **how: bool) -> None:
        schema = f".decl {name}(x: number)\n.input {name}"
        self.cluster.load(self.name, {name: sorted(rows)}, schema=schema, **how)

    def _load_snapshot(self, dataset: str, number: int, **how: bool) -> Any:
        """Naming the fields again would bring back those that were dropped."""
        run, fields = self.folder / "run", None if any(how.values()) else FIELDS
        return self.cluster.load_simulation(dataset, run, snapshots=number, fields=fields, **how)

    def _read_alone(self, number: int) -> dict[str, Rows]:
        if number not in _SNAPSHOT_ROWS:
            names = [each["name"] for each in self._load_snapshot("alone", number)["relations"]]
            _SNAPSHOT_ROWS[number] = {
                name: stored_rows(self.cluster, "alone", name) for name in names
            }
            self.cluster.drop("alone")
        return _SNAPSHOT_ROWS[number]
