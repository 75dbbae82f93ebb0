"""A program that the client writes. The user's symbols and lists travel beside its text."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterable
from numbers import Integral, Real
from typing import Any, NamedTuple

from .errors import InputError
from .programs import Generated

_RANGES = {"number": range(-(2**63), 2**63), "unsigned": range(2**64)}


class Term(NamedTuple):
    text: str
    type: str


class ProgramWriter:
    def __init__(self) -> None:
        self.statements: list[str] = []
        self.facts: dict[str, object] = {}
        self.params: dict[str, object] = {}
        self._numbers = itertools.count()

    def text(self) -> str:
        """Nobody could act on a warning about the way that this program is written."""
        return Generated("\n".join(['.pragma "suppress-warnings" "*"', *self.statements]))

    def add(self, *statements: str) -> None:
        self.statements += statements

    def variable(self, kind: str) -> Term:
        return Term(f"v{next(self._numbers)}", kind)

    def relation(self, role: str, types: Iterable[str]) -> str:
        """Declares a relation whose name no program of the library has."""
        name = f"{role}_{next(self._numbers)}"
        columns = ", ".join(f"column_{at}: {kind}" for at, kind in enumerate(types))
        self.add(f".decl {name}({columns})")
        return name

    def stored(self, dataset: str, schema: dict) -> str:
        name = self.relation("stored", [column["type"] for column in schema["columns"]])
        self.add(f".input {name}(dataset={_quoted(dataset)}, relation={_quoted(schema['name'])})")
        return name

    def listed(self, values: object, kind: str) -> str:
        name = self.relation("listed", [kind])
        self.facts[name] = values
        return name

    def constant(self, value: Any, kind: str) -> str:
        if kind == "symbol" and isinstance(value, (str, bytes)):
            name = f"text_{next(self._numbers)}"
            self.add(f'.param {name}: symbol = ""')
            self.params[name] = value
            return "$" + name
        if kind == "float" and isinstance(value, Real) and not math.isnan(nearest_float(value)):
            if math.isinf(value):
                return "log(0)" if value < 0 else "(-log(0))"
            return f"({exact_float(value)!r})"
        if kind in _RANGES and isinstance(value, Integral) and int(value) in _RANGES[kind]:
            return f"({int(value)})"
        raise InputError(f"{value!r} is not a value of the type {kind}")


def nearest_float(value: Any) -> float:
    try:
        return float(value)
    except OverflowError:
        raise InputError("a constant is too large for a float") from None


def exact_float(value: Any) -> float:
    """An integer above 64 bits is no id, so a constant such as 10**30 may be rounded."""
    nearest = nearest_float(value)
    if isinstance(value, Integral) and abs(int(value)) < 2**64 and nearest != int(value):
        raise InputError(
            f"{value} has too many digits for a float. Write {nearest!r} if that is near enough."
        )
    return nearest


def atom(relation: str, *terms: Term | str) -> str:
    return f"{relation}({', '.join(getattr(term, 'text', str(term)) for term in terms)})"


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n") + '"'
