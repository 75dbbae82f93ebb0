"""The rows that come with a query, and the declarations that a program may leave out for them."""

from __future__ import annotations

import re
from collections.abc import Mapping

from .connection import Connection
from .errors import InputError, ProgramError
from .tables import Table

_UNDECLARED = re.compile(r"relation `([\w?]+)` is not declared")


def declare(
    connection: Connection, program: dict, context: dict, facts: Mapping[str, object]
) -> tuple[dict, list[Table]]:
    """The program with a declaration for each of `facts` that lacks one, and the typed rows.

    Only the compiler knows what the includes and data sets declare, so it is asked first.
    """
    own: dict[str, Table] = {}
    while True:
        try:
            return program, typed(connection, {**program, **context}, facts, own)
        except ProgramError as error:
            found = (_UNDECLARED.match(each["message"]) for each in error.diagnostics)
            lacking = {each[1] for each in found if each} & (facts.keys() - own.keys())
            if not lacking:
                raise
        for name in sorted(lacking):
            own[name] = Table(name, facts[name])
            program = {**program, "text": f"{program['text']}\n{_declaration(own[name])}"}


def typed(
    connection: Connection,
    source: dict,
    relations: Mapping[str, object],
    ready: Mapping[str, Table] | None = None,
) -> list[Table]:
    """The rows in the types that `source` declares. Those that are `ready` are not read again."""
    inputs = connection.json("POST", "check", {**source, "supplied": list(relations)})["inputs"]
    declared = {schema["name"]: schema["columns"] for schema in inputs}
    for name in relations.keys() - declared.keys():
        raise InputError(f"{name} is not among the program's inputs: {', '.join(declared)}")
    return [
        ready[name] if ready and name in ready else Table(name, data, declared[name])
        for name, data in relations.items()
    ]


def identifier(name: str) -> str:
    """A name as a program can spell it, which is also how the compiler spells a stored column."""
    word = re.sub(r"[^\w?]", "_", name, flags=re.ASCII)
    return word if re.match(r"[A-Za-z_?]", word) else "_" + word


def _declaration(table: Table) -> str:
    types: dict[str, str] = {}
    given = {column["name"] for column in table.schema["columns"]}
    for at, column in enumerate(table.schema["columns"]):
        name = identifier(column["name"])
        while name in types or (name in given and name != column["name"]):
            name += f"_{at}"
        types[name] = column["type"]
    return f".decl {table.name}({', '.join(f'{name}: {kind}' for name, kind in types.items())})"
