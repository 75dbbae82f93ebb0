"""The model of data sets, with fields that come later and that some snapshots lack."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import h5py
from catalogue_model import SNAPSHOTS, History, Relation, Rows, derived, stored_rows

from made_up_simulation import write_simulation

#: By relation, its pattern.
LATE_FIELDS = {
    "SubhaloVmax": "Subhalo/SubhaloVmax",
    "SubhaloSpin": "Subhalo/SubhaloSp*",
    "PartType1_Potential": "PartType1/Potential",
}


def write_run_with_mini_snapshots(folder: Path) -> Path:
    """Only the even snapshots have Potential and SubhaloSpin. Most potentials are NaN."""
    write_simulation(folder)
    for chunk in folder.glob("*_0?[02468]/*.hdf5"):
        with h5py.File(chunk, "a") as file:
            if "Subhalo" in file:
                file["Subhalo/SubhaloSpin"] = file["Subhalo/SubhaloMass"][:] / 7
            if "PartType1" in file:
                ids = file["PartType1/ParticleIDs"][:].tolist()
                file["PartType1/Potential"] = [-i / 2 if i < 20 else float("nan") for i in ids]
    return folder


class FieldHistory(History):
    """A late field holds the rows of just those snapshots from which it was read."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        #: The fields that further snapshots bring.
        self.followed: set[str] = set()
        self.late: dict[str, dict[int, Rows]] = {name: {} for name in LATE_FIELDS}
        for number in SNAPSHOTS[::2]:
            fields = list(LATE_FIELDS.values())
            self.cluster.load_simulation("alone", self._run, snapshots=number, fields=fields)
            for name, by_snapshot in self.late.items():
                by_snapshot[number] = stored_rows(self.cluster, "alone", name)
            self.cluster.drop("alone")
        self.late["SubhaloVmax"] = {n: rows["velocity"] for n, rows in self.of_snapshot.items()}

    def add_field(self) -> None:
        (name,) = self._pick(sorted(LATE_FIELDS))
        chosen = self._pick(sorted(self.snapshots), self.chance.choice([1, 2, 9]))
        if self.late[name].keys() & chosen:
            listed = ",".join(map(str, chosen))
            self.cluster.load_simulation(
                self.name, self._run, snapshots=listed, fields=LATE_FIELDS[name], append=True
            )
            self.followed.add(name)
            for number in chosen:
                self._gain(name, number)

    def drop_field(self) -> None:
        for name in self._pick(sorted(self.now.keys() & LATE_FIELDS)):
            self.cluster.drop(self.name, name)
            del self.now[name]
            self.followed.remove(name)

    def save_field(self) -> None:
        for name in self._pick(sorted(self.now.keys() & {"SubhaloVmax", "SubhaloSpin"})):
            program = f".decl s0(x: number)\n.output s0\ns0(x) :- {name}(x, _)."
            self.cluster.query(program, self.name, save_as=self.name, replace=True)
            self.now["s0"] = derived(self.now, [name])

    def check(self) -> None:
        super().check()
        tagged = {f"{self.name}@{tag}": version for tag, version in self.tags.items()}
        for dataset, version in {self.name: self.now, **tagged}.items():
            if "scale" in version:
                lacking = self.cluster.describe(dataset)["dataset"]["simulation"]["lacking"]
                assert lacking.keys() <= version.keys() & LATE_FIELDS
                loaded = {row[0] for row in version["scale"].rows}
                for name in version.keys() & LATE_FIELDS:
                    held = {n for n, rows in self.late[name].items() if rows <= version[name].rows}
                    assert _listed(lacking.get(name, "")) == loaded - held, (dataset, name)

    @property
    def _run(self) -> Path:
        return self.folder / "run"

    def _read_snapshot(self, number: int) -> None:
        for name in self.followed:
            self._gain(name, number)

    def _rows_of(self, name: str, number: int) -> Rows:
        if name in LATE_FIELDS:
            return self.late[name].get(number, frozenset())
        return super()._rows_of(name, number)

    def _gain(self, name: str, number: int) -> None:
        old = self.now.get(name, Relation(frozenset(), simulated=True))
        if not self._rows_of(name, number) <= old.rows:
            self.now[name] = old.having(old.rows | self._rows_of(name, number))


def _listed(text: str) -> set[int]:
    ends = [each.split("-") for each in text.split(",") if each]
    return {number for pair in ends for number in range(int(pair[0]), int(pair[-1]) + 1)}
