"""Finds the stored relation that a field's name means, and joins it to the rows in question."""

from __future__ import annotations

import difflib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from .errors import InputError
from .facts import identifier
from .rows import NoSuchName
from .writing import ProgramWriter, Term, atom

#: The leading columns that say whose a value is, each with the columns that it can be joined to.
_KEYS = {
    "halo": ("halo", "id", "galaxy"),
    "id": ("id", "halo", "galaxy"),
    "galaxy": ("galaxy", "halo", "id"),
    "host": ("host",),
    "particle": ("particle",),
    "snapshot": ("snapshot",),
}


class Catalogue:
    """The stored relations of some data sets, each with the name of its data set."""

    def __init__(self, datasets: Mapping[str, dict]):
        self._names = " or ".join(datasets)
        self._found: dict[str, list[tuple[str, dict]]] = {}
        for dataset, description in datasets.items():
            for schema in description["relations"]:
                self._found.setdefault(schema["name"], []).append((dataset, schema))

    def __contains__(self, name: str) -> bool:
        return name in self._found

    def find(self, name: str, columns: Sequence[str] = ()) -> tuple[str, dict]:
        """`columns` are what else the name might have meant."""
        if name not in self:
            near = difflib.get_close_matches(str(name), [*columns, *self._found])
            raise NoSuchName(
                f"there is no relation {name} in {self._names}"
                + (f", and no such column among {', '.join(columns)}." if columns else ".")
                + (f" Did you mean {' or '.join(near)}?" if near else "")
            )
        if len(self._found[name]) > 1:
            holders = " and ".join(dataset for dataset, _ in self._found[name])
            raise InputError(f"{name} is ambiguous: it is in the data sets {holders}. Name one.")
        return self._found[name][0]


class Field(NamedTuple):
    """A relation of `key` and then of `values`. The key is made of the rows' `shown_key`."""

    name: str
    relation: str
    key: list[Term]
    shown_key: list[Term]
    values: dict[str, Term]
    #: The key's snapshot, if that may be an event's, such as a galaxy's infall, and not the halo's.
    doubtful: Term | None = None

    def atom(self) -> str:
        return atom(self.relation, *self.key, *self.values.values())


def find_field(
    writer: ProgramWriter, catalogue: Catalogue, columns: Mapping[str, Term], name: str
) -> Field:
    """`name` is a relation, RELATION.COLUMN, header.NAME or redshift."""
    relation, _, part = (name, "", "") if name in catalogue else name.partition(".")
    is_redshift = name == "redshift" and name not in catalogue
    dataset, schema = catalogue.find("scale" if is_redshift else relation, list(columns))
    stored = writer.stored(dataset, schema)
    key = _key(schema, columns)
    joins_snapshot = columns.get("snapshot") in key
    if relation == "catalogue" and "simulated" in schema["origin"]:
        # Its ids name their snapshots, whatever the rows mean by theirs.
        key = key[:1]
    rest = {each["name"]: writer.variable(each["type"]) for each in schema["columns"][len(key) :]}
    terms: list[Term | str] = [*key, *rest.values()]
    if joins_snapshot and part != "snapshot":
        rest.pop("snapshot", None)
    tests = ""
    if is_redshift:
        values = {name: writer.variable("float")}
        factor = next(iter(rest.values())).text
        tests = f", {values[name].text} = 1 / {factor} - 1"
    elif relation == "header" and part and list(rest) == ["name", "value"]:
        values = {part: rest["value"]}
        terms[1] = writer.constant(part, "symbol")
        lacking = atom(stored, "_", terms[1], "_")
        writer.add(f'.error "the header has no {identifier(part)}" :- !{lacking}.')
    elif part and part not in rest:
        raise NoSuchName(f"{relation} has no value {part}, only {', '.join(rest)}")
    elif len(rest) == 1:
        values = {relation: next(iter(rest.values()))}
    else:
        values = {f"{relation}_{each}": rest[each] for each in ([part] if part else rest)}
    types = [term.type for term in (*key, *values.values())]
    takes_galaxy_for_halo = any(
        (column["name"] == "galaxy") != (term == columns.get("galaxy"))
        for column, term in zip(schema["columns"], key)
    )
    doubtful = columns.get("snapshot") if takes_galaxy_for_halo else None
    field = Field(identifier(name), writer.relation("field", types), key, key, values, doubtful)
    writer.add(f"{field.atom()} :- {atom(stored, *terms)}{tests}.")
    if any(columns.get(each) in key for each in _KEYS["halo"]):
        return field
    return field._replace(key=[_group_or_itself(term, columns) for term in key])


def _group_or_itself(term: Term, columns: Mapping[str, Term]) -> Term:
    """A group is known by its central halo, whose own host may be given as -1."""
    halo = next((columns[name] for name in _KEYS["halo"] if name in columns), None)
    if term != columns.get("host") or halo is None or {term.type, halo.type} != {"number"}:
        return term
    return Term(f"if({term.text} = -1, {halo.text}, {term.text})", "number")


def _key(schema: dict, columns: Mapping[str, Term]) -> list[Term]:
    key: list[Term] = []
    for column in schema["columns"][:-1]:
        fitting = [columns[each] for each in _KEYS.get(column["name"], ()) if each in columns]
        if not fitting or fitting[0].type != column["type"] or fitting[0] in key:
            break
        key.append(fitting[0])
    if not key:
        raise InputError(
            f"{schema['name']} cannot be a field of rows with the columns {', '.join(columns)}."
            f"\n  A field starts with a column that the rows have too, one of {', '.join(_KEYS)},"
            " of the same type. Its values follow."
        )
    return key
