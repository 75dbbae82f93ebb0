"""Writes the rules that filter some rows, add fields to them, and put them in order."""

from __future__ import annotations

import re
from collections.abc import Mapping, Sequence
from numbers import Integral

from .errors import InputError
from .fields import Catalogue, Field, find_field
from .filters import Filter
from .rows import Column
from .writing import ProgramWriter, Term, atom

_SORT_KEY = re.compile(r"^\s*(.*?)(?:\s+(asc|desc))?\s*$", re.IGNORECASE | re.DOTALL)


class Selection:
    """Some rows of a relation. The answer has all of their columns, so no two rows merge."""

    def __init__(
        self, writer: ProgramWriter, catalogue: Catalogue, relation: str, types: Mapping[str, str]
    ):
        self._writer = writer
        self._catalogue = catalogue
        self.columns = {name: writer.variable(kind) for name, kind in types.items()}
        self.rows = atom(relation, *self.columns.values())
        self._joined: list[str] = []
        self._added: dict[str, list[Column]] = {}

    def filter(self, where: str, params: Mapping[str, object]) -> None:
        """A row that lacks a field of the filter is left out."""
        for name in params.keys() & self.columns.keys():
            raise InputError(f"{name} is both a column and in params=. Rename the parameter.")
        fields: dict[str, Field] = {}

        def column(name: str) -> Term:
            if name in self.columns:
                return self.columns[name]
            if name not in fields:
                fields[name] = self._field(name)
            value, *others = fields[name].values.values()
            if others:
                raise InputError(f"{name} has several values. Choose one, as in position.x.")
            return value

        translator = Filter(self._writer, column, params)
        condition = translator.condition(where)
        source = ", ".join([self.rows, *(field.atom() for field in fields.values())])
        for message, failure in translator.failures:
            self._writer.add(f'.error "{message}" :- {source}, {failure}.')
        types = [term.type for term in self.columns.values()]
        self.rows = atom(self._writer.relation("filtered", types), *self.columns.values())
        self._writer.add(f"{self.rows} :- {source}, {condition}.")
        for field in fields.values():
            self._require_one_value(field)

    def show(self, names: Sequence[str], fill: Mapping[str, object]) -> list[Column]:
        """Columns and fields. `fill` has the values for rows that lack a field."""
        for name in fill.keys() - (set(names) - self.columns.keys()):
            raise InputError(f"fill= names {name}, which is not among the fields")
        shown = [column for name in names for column in self._find(name, fill.get(name))]
        titles = [column.name for column in shown]
        if not titles or len(set(titles)) < len(titles):
            raise InputError(f"choose one or more columns, each once, not {titles}")
        return shown

    def ask(self, order_by: Sequence[str], limit: int | None, per: Sequence[str]) -> None:
        """Writes the question, whose output is `answer`. Missing values come last."""
        clauses = ""
        if order_by:
            clauses += " order by " + ", ".join(
                key for each in order_by for key in self._keys(each)
            )
        if limit is not None:
            if not isinstance(limit, Integral) or limit < 0:
                raise InputError(f"limit cannot be {limit!r}. Give a whole number, 0 or more.")
            clauses += f" limit {int(limit)}"
        if per:
            clauses += " per " + ", ".join(key for each in per for key in self._keys(each))
        self._writer.add(f"?- {', '.join([self.rows, *self._joined])}{clauses}.", ".only answer")

    def _keys(self, text: str) -> list[str]:
        name, direction = _SORT_KEY.findall(text)[0]
        keys = []
        for column in self._find(name):
            keys += [column.missing] if column.missing else []
            keys.append(column.source + " desc" * (direction.lower() == "desc"))
        return list(dict.fromkeys(keys))

    def _find(self, name: str, fill: object = None) -> list[Column]:
        if name in self.columns:
            return [Column(name, self.columns[name].type, self.columns[name].text)]
        if name not in self._added:
            self._added[name] = self._left_join(self._field(name), fill)
        return self._added[name]

    def _field(self, name: str) -> Field:
        field = find_field(self._writer, self._catalogue, self.columns, name)
        if field.doubtful in field.key:
            ids: list[Term | str] = ["_" if term == field.doubtful else term for term in field.key]
            blanks = "_" * len(field.values)
            self._writer.add(
                f'.error "{_whose(field)} has {field.name} only at another snapshot, so the two'
                " snapshot columns may mean different things. To join on the id alone, rename"
                f' one. To join on both, give the id columns one name" :- {self.rows},'
                f" {atom(field.relation, *ids, *blanks)},"
                f" !{atom(field.relation, *field.key, *blanks)}."
            )
        return field

    def _left_join(self, field: Field, fill: object) -> list[Column]:
        """A float that is missing is flagged, since the cluster has no NaN."""
        writer = self._writer
        self._require_one_value(field)
        values = list(field.values.values())
        absent = f"{self.rows}, !{atom(field.relation, *field.key, *'_' * len(values))}"
        missing = None
        if fill is None and any(value.type != "float" for value in values):
            remedy = "and only floats can be NaN. Give a value for such rows in fill="
            writer.add(f'.error "{_whose(field)} has no {field.name}, {remedy}" :- {absent}.')
            self._joined.append(field.atom())
        else:
            flag = writer.variable("number")
            missing = flag.text if fill is None else None
            completed = writer.relation("completed", [t.type for t in (*field.key, flag, *values)])
            filled = [writer.constant(0 if fill is None else fill, each.type) for each in values]
            writer.add(
                f"{atom(completed, *field.key, '0', *values)} :- {self.rows}, {field.atom()}.",
                f"{atom(completed, *field.key, '1', *filled)} :- {absent}.",
            )
            self._joined.append(atom(completed, *field.key, flag, *values))
        return [Column(name, each.type, each.text, missing) for name, each in field.values.items()]

    def _require_one_value(self, field: Field) -> None:
        rows = atom(field.relation, *field.key, *"_" * len(field.values))
        message = f"{_whose(field)} has {{n}} values of {field.name}. A field may have only one"
        self._writer.add(f'.error "{message}" :- {self.rows}, n = count : {{ {rows} }}, n > 1.')


def _whose(field: Field) -> str:
    """A message can show only numbers."""
    numbers = [f"{{{term.text}}}" for term in field.shown_key if term.type != "symbol"]
    return "the row of " + ", ".join(numbers) if numbers else "a row"
