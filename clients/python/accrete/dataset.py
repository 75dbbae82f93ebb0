"""The daily questions about a data set, with no Datalog."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import Union

from .connection import Connection, path
from .errors import InputError
from .fields import Catalogue
from .query import Query
from .rows import Column, Rows, project
from .selecting import Selection
from .writing import ProgramWriter

#: A list of names, or one text with commas between them.
Names = Union[str, Sequence[str]]

_TREE_TYPES = {
    "galaxy": "number",
    "halo": "number",
    "descendant": "number",
    "snapshot": "number",
    "mass": "float",
    "host": "number",
}


class Dataset:
    """Each question runs as one query, and returns its `Rows`.

    A field is a stored relation with values for a halo, a host, a particle or a snapshot, such as
    "SubhaloVmax", "Group_M_Crit200" or "position.x"; or it is "redshift" or "header.NAME". A row
    that lacks a field gets NaN, or the value that `fill` has for that field.
    """

    def __init__(self, connection: Connection, submit: Callable[..., Query], names: Sequence[str]):
        self._connection = connection
        self._submit = submit
        self._names = list(names)
        self._catalogue()

    def __repr__(self) -> str:
        return f"<Dataset {', '.join(self._names)}>"

    def rows(
        self,
        relation: str,
        columns: Names | None = None,
        *,
        where: str | None = None,
        params: Mapping[str, object] | None = None,
        order_by: Names = (),
        limit: int | None = None,
        per: Names = (),
        fill: Mapping[str, object] | None = None,
    ) -> Rows:
        """A row for each of the relation's rows that passes `where`, even if they look alike.

        `columns` may name fields too. `where` is a Python expression, such as "snapshot == 23 and
        id in ids", whose other names are in `params`. `order_by` is like "mass desc", and `per`
        applies the `limit` to each group.
        """
        writer = ProgramWriter()
        selection = _stored(writer, self._catalogue(), relation, where, params)
        names = list(selection.columns) if columns is None else _names(columns)
        shown = selection.show(names, fill or {})
        selection.ask(_names(order_by), limit, _names(per))
        return self._run(writer, shown)

    def main_branches(
        self,
        haloes: object = None,
        fields: Names = (),
        *,
        where: str | None = None,
        params: Mapping[str, object] | None = None,
        fill: Mapping[str, object] | None = None,
        main_progenitor_by: str = "history",
    ) -> Rows:
        """The main branches of `haloes`, which are ids, or of the haloes that pass `where`.

        Each branch goes back in time, and `galaxy` is the halo that it starts from.
        """
        writer, catalogue = self._galaxies(haloes, where, params, main_progenitor_by)
        name = writer.relation("branches", _TREE_TYPES.values())
        writer.add(
            '.include "parts/main-branches"',
            f"{name}(g, h, d, s, m, host) :- branch(g, h), halo(h, d, s, m, host).",
        )
        return self._walk(writer, Selection(writer, catalogue, name, _TREE_TYPES), fields, fill)

    def trees(
        self,
        haloes: object = None,
        fields: Names = (),
        *,
        where: str | None = None,
        params: Mapping[str, object] | None = None,
        fill: Mapping[str, object] | None = None,
        main_progenitor_by: str = "history",
    ) -> Rows:
        """As `main_branches`, but with every progenitor. `main` is 1 for a main progenitor."""
        writer, catalogue = self._galaxies(haloes, where, params, main_progenitor_by)
        types = {**_TREE_TYPES, "main": "number"}
        name = writer.relation("trees", types.values())
        writer.add(
            '.include "merger-tree"',
            f"{name}(g, h, d, s, m, host, main) :-"
            " merger_tree(g, h, d, s, m, main), halo(h, _, _, _, host).",
        )
        return self._walk(writer, Selection(writer, catalogue, name, types), fields, fill)

    def _galaxies(
        self,
        haloes: object,
        where: str | None,
        params: Mapping[str, object] | None,
        main_progenitor_by: str,
    ) -> tuple[ProgramWriter, Catalogue]:
        if (haloes is None) == (where is None) or isinstance(haloes, str):
            raise InputError("give either the haloes' ids, or a filter as where=")
        writer, catalogue = ProgramWriter(), self._catalogue()
        if "halo" not in catalogue:
            raise InputError(
                f"{self} has no trees. Link them first, as with"
                f' cluster.query("gadget4-trees", "{self._names[0]}", save_as="{self._names[0]}").'
            )
        writer.params["main_progenitor_by"] = main_progenitor_by
        if where is None:
            writer.facts["galaxy"] = haloes
        else:
            chosen = _stored(writer, catalogue, "halo", where, params)
            halo = next(iter(chosen.columns.values())).text
            writer.add(".decl galaxy(halo: number)", f"galaxy({halo}) :- {chosen.rows}.")
        return writer, catalogue

    def _walk(
        self,
        writer: ProgramWriter,
        selection: Selection,
        fields: Names,
        fill: Mapping[str, object] | None,
    ) -> Rows:
        names = list(dict.fromkeys([*selection.columns, *_names(fields)]))
        shown = selection.show(names, fill or {})
        selection.ask(["galaxy", "snapshot desc", "halo"], None, [])
        return self._run(writer, shown)

    def _run(self, writer: ProgramWriter, shown: list[Column]) -> Rows:
        query = self._submit(writer.text(), self._names, writer.facts, params=writer.params)
        return project(query.wait(explain_empty=False).rows("answer"), shown)

    def _catalogue(self) -> Catalogue:
        """It is read for each question, since relations come and go."""
        read = self._connection.json
        return Catalogue({name: read("GET", path("datasets", name)) for name in self._names})


def _stored(
    writer: ProgramWriter,
    catalogue: Catalogue,
    relation: str,
    where: str | None,
    params: Mapping[str, object] | None,
) -> Selection:
    dataset, schema = catalogue.find(relation)
    types = {column["name"]: column["type"] for column in schema["columns"]}
    selection = Selection(writer, catalogue, writer.stored(dataset, schema), types)
    if where is not None:
        selection.filter(where, params or {})
    return selection


def _names(names: Names) -> list[str]:
    return [name.strip() for name in names.split(",")] if isinstance(names, str) else list(names)
