"""Turns a filter, written in Python as for `DataFrame.query`, into a condition of a rule.

The text is parsed and never run. It keeps Python's meaning where the rule language has another:
`/` does not truncate, `//` and `%` round down, and integers mix with floats.
Comparisons between types are exact, and arithmetic that would round an id is refused.
"""

from __future__ import annotations

import ast
import math
import operator
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from fractions import Fraction
from numbers import Integral, Real
from typing import Any, NamedTuple, Union

import numpy as np

from .errors import InputError
from .writing import ProgramWriter, Term, exact_float, nearest_float

_COMPARISONS = {
    ast.Eq: "=",
    ast.NotEq: "!=",
    ast.Lt: "<",
    ast.LtE: "<=",
    ast.Gt: ">",
    ast.GtE: ">=",
}
_ARITHMETIC: dict[type, tuple[str, Callable]] = {
    ast.Add: ("({a} + {b})", operator.add),
    ast.Sub: ("({a} - {b})", operator.sub),
    ast.Mult: ("({a} * {b})", operator.mul),
    ast.Div: ("({a} / {b})", operator.truediv),
    ast.Pow: ("({a} ^ {b})", operator.pow),
    ast.Mod: ("(({a} % {b} + {b}) % {b})", operator.mod),
    ast.FloorDiv: ("(({a} - ({a} % {b} + {b}) % {b}) / {b})", operator.floordiv),
}
_CONNECTIVES = {ast.And: ", ", ast.BitAnd: ", ", ast.Or: "; ", ast.BitOr: "; "}
_FUNCTIONS = ("abs", "sqrt", "exp", "log", "log10", "floor", "ceil")

#: An `if` compares with each member of such a list, and counts the matches in a longer one.
_SHORT_LIST = 16

#: A 64-bit integer that is a multiple of this is also a float.
_FLOAT_STEP = 2 ** (64 - 53)

#: Strings come first, so that a back quote inside one is passed over.
_BACK_QUOTED = re.compile(r""""(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`([^`]*)`""")


class _Constant(NamedTuple):
    """It takes the type of whatever it meets."""

    value: Any

    @property
    def type(self) -> str:
        if isinstance(self.value, Integral):
            return "number"
        return "float" if isinstance(self.value, Real) else "symbol"


_Operand = Union[Term, _Constant]


class Filter:
    """`column` finds a column or a field by name, and `params` has the other names' values.

    `failures` collects the message and the condition of each way that the query must fail.
    """

    def __init__(
        self, writer: ProgramWriter, column: Callable[[str], Term], params: Mapping[str, object]
    ):
        self._writer = writer
        self._column = column
        self._params = dict(params)
        self._listed: dict[tuple[str, str], str] = {}
        self._in_order = False
        self._back_quoted: dict[str, str] = {}
        self._guards: list[str] = []
        self.failures: list[tuple[str, str]] = []

    def condition(self, text: str) -> str:
        if not isinstance(text, str):
            raise InputError('where takes text, such as "snapshot == 23 and mass > 1e12"')
        try:
            tree = ast.parse(f"({_BACK_QUOTED.sub(self._stand_in, text)}\n)", mode="eval")
        except (SyntaxError, ValueError):
            raise InputError(
                f"the filter {text!r} is not a Python expression.\n  Write ==, and, or and not."
                " Put back quotes round a name such as `from`, and give variables in params=."
            ) from None
        return self._test(tree.body)

    def _stand_in(self, found: re.Match) -> str:
        if found[1] is None:
            return found[0]
        name = f"back_quoted_{len(self._back_quoted)}"
        self._back_quoted[name] = found[1]
        return f" {name} "

    def _test(self, node: ast.expr) -> str:
        if not self._in_order and _needs_order(node):
            # A rule's alternatives each see every row. The test of an `if` stops as Python does.
            self._in_order = True
            test = self._test(node)
            self._in_order = False
            return f"if(({test}), 1, 0) = 1"
        if isinstance(node, (ast.BoolOp, ast.BinOp)) and type(node.op) in _CONNECTIVES:
            parts = node.values if isinstance(node, ast.BoolOp) else [node.left, node.right]
            return self._join(_CONNECTIVES[type(node.op)], map(self._test, parts))
        if isinstance(node, ast.UnaryOp) and isinstance(node.op, (ast.Not, ast.Invert)):
            return f"!({self._test(node.operand)})"
        if not isinstance(node, ast.Compare):
            raise _refusal(node, "is not a comparison, such as mass > 0")
        lefts = [node.left, *node.comparators]
        return self._join(", ", map(self._comparison, lefts, node.ops, node.comparators))

    def _join(self, connective: str, lazy_parts: Iterable[str]) -> str:
        """While a part is written, `_guards` holds for the rows that earlier parts leave open."""
        outer, parts = self._guards, []
        for part in lazy_parts:
            parts.append(part)
            negated = f"if(({part}), 1, 0) = 0" if self._in_order else f"!({part})"
            self._guards = [*self._guards, part if connective == ", " else negated]
        self._guards = outer
        return f"({connective.join(parts)})"

    def _comparison(self, left: ast.expr, test: ast.cmpop, right: ast.expr) -> str:
        whole = ast.Compare(left, [test], [right])
        one = self._operand(left)
        if isinstance(test, (ast.In, ast.NotIn)):
            return "!" * isinstance(test, ast.NotIn) + self._membership(one, right)
        if type(test) not in _COMPARISONS:
            raise _refusal(whole, "is not a comparison that a filter has. Write == or !=")
        other = self._operand(right)
        kind = _common_type(whole, one, other)
        rounds = any(isinstance(each, Term) and each.type != kind for each in (one, other))
        if kind == "float" and rounds and isinstance(test, (ast.Eq, ast.NotEq)):
            raise _refusal(whole, "equates an integer with a float, which may have lost digits")
        sign = _COMPARISONS[type(test)]
        if _conversion_keeps_order(one, other):
            return f"{self._as(one, kind)} {sign} {self._as(other, kind)}"
        (one_bulk, one_rest), (other_bulk, other_rest) = self._split(one), self._split(other)
        return f"{one_rest} - {other_rest} {sign} {other_bulk} - {one_bulk}"

    def _split(self, operand: _Operand) -> tuple[str, str]:
        """A float near the value, and the rest. Floats that are close subtract exactly."""
        if isinstance(operand, _Constant):
            bulk = nearest_float(operand.value)
            rest = 0.0
            if math.isfinite(bulk):
                rest = float(Fraction(*operand.value.as_integer_ratio()) - Fraction(bulk))
            return self._writer.constant(bulk, "float"), self._writer.constant(rest, "float")
        if operand.type == "float":
            return operand.text, "0.0"
        remainder = f"{operand.text} % {_FLOAT_STEP}"
        return f"to_float({operand.text} - {remainder})", f"to_float({remainder})"

    def _membership(self, operand: _Operand, among: ast.expr) -> str:
        kind, value = operand.type, self._as(operand, operand.type)
        if not self._in_order:
            return f"{self._relation_of(among, kind)}({value})"
        members = self._list(among)
        if isinstance(members, list) and 0 < len(members) <= _SHORT_LIST:
            constants = (self._writer.constant(each, kind) for each in members)
            return f"({'; '.join(f'{value} = {each}' for each in constants)})"
        return f"((count : {{ {self._relation_of(among, kind)}({value}) }}) > 0)"

    def _relation_of(self, node: ast.expr, kind: str) -> str:
        key = ast.dump(node), kind
        if key not in self._listed:
            self._listed[key] = self._writer.listed(self._list(node), kind)
        return self._listed[key]

    def _list(self, node: ast.expr) -> object:
        if isinstance(node, ast.Name) and node.id in self._params:
            self._params[node.id] = _members(self._params[node.id])
            return self._params[node.id]
        if isinstance(node, (ast.List, ast.Tuple, ast.Set)):
            items = list(map(self._operand, node.elts))
            values = [item.value for item in items if isinstance(item, _Constant)]
            if len(values) == len(items):
                return values
        raise _refusal(node, "is not a list of constants, or a name in params=")

    def _operand(self, node: ast.expr) -> _Operand:
        if isinstance(node, ast.Constant):
            return _constant(node, node.value)
        if isinstance(node, ast.Name) and node.id in self._params:
            return _constant(node, self._params[node.id])
        if isinstance(node, ast.Name):
            return self._column(self._back_quoted.get(node.id, node.id))
        if isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name):
            return self._column(f"{node.value.id}.{node.attr}")
        if isinstance(node, ast.UnaryOp) and isinstance(node.op, (ast.USub, ast.UAdd)):
            sign = ast.Sub if isinstance(node.op, ast.USub) else ast.Add
            return self._arithmetic(node, _Constant(0), sign, self._operand(node.operand))
        if isinstance(node, ast.BinOp) and type(node.op) in _ARITHMETIC:
            left, right = self._operand(node.left), self._operand(node.right)
            return self._arithmetic(node, left, type(node.op), right)
        if isinstance(node, ast.BinOp) and type(node.op) in _CONNECTIVES:
            raise _refusal(node, "joins two values. Write and or or, or bracket each comparison")
        if isinstance(node, ast.Call):
            return self._call(node)
        raise _refusal(node, "is not a column, a constant or arithmetic")

    def _call(self, node: ast.Call) -> _Operand:
        name = ast.unparse(node.func)
        if name not in _FUNCTIONS or len(node.args) != 1 or node.keywords:
            raise _refusal(node, f"is not one of {', '.join(_FUNCTIONS)}, with one argument")
        argument = self._operand(node.args[0])
        if name in ("floor", "ceil") and argument.type in ("number", "unsigned"):
            return argument
        kind = _common_type(node, argument, _Constant(0 if name == "abs" else 0.0))
        return Term(f"{name}({self._as(argument, kind)})", kind)

    def _arithmetic(self, node: ast.expr, left: _Operand, sign: type, right: _Operand) -> _Operand:
        kind = _common_type(node, left, right)
        template, calculate = _ARITHMETIC[sign]
        if kind == "symbol":
            raise _refusal(node, "calculates with text")
        if isinstance(left, _Constant) and isinstance(right, _Constant):
            try:
                result = _constant(node, calculate(left.value, right.value))
            except ArithmeticError as error:
                raise _refusal(node, f"cannot be calculated: {error}") from None
            if result.type == "float":
                exact_float(left.value), exact_float(right.value)
            return result
        if kind == "float" and sign in (ast.Mod, ast.FloorDiv):
            raise _refusal(node, "needs integers. For floats, use floor(x / y)")
        stays_whole = isinstance(right, _Constant) and right.value >= 0
        if sign is ast.Div or (sign is ast.Pow and not stays_whole):
            kind = "float"
        text = template.format(a=self._as(left, kind), b=self._as(right, kind))
        if kind == "float":
            for each in (left, right):
                if isinstance(each, Term) and each.type != "float":
                    bulk, rest = self._split(each)
                    self._fail_if(node, f"to_float({each.text}) - {bulk} != {rest}")
            if sign is ast.Pow and "float" not in (left.type, right.type):
                self._fail_if(node, f"abs({text}) > {2**53}")
        return Term(text, kind)

    def _fail_if(self, node: ast.expr, rounded: str) -> None:
        place = re.sub(r"back_quoted_\d+", "...", ast.unparse(node))
        message = (
            f"in the filter, `{place}` meets an integer with too many digits for a float."
            " For ids, use integers and //. For a large power, write its base as a float"
        )
        self.failures.append((message, ", ".join([*self._guards, rounded])))

    def _as(self, operand: _Operand, kind: str) -> str:
        if isinstance(operand, _Constant):
            return self._writer.constant(operand.value, kind)
        return operand.text if operand.type == kind else f"to_{kind}({operand.text})"


def _needs_order(test: ast.expr) -> bool:
    """Whether it has alternatives, and arithmetic that one of them may be there to guard."""
    return isinstance(getattr(test, "op", None), (ast.Or, ast.BitOr, ast.Not, ast.Invert)) and any(
        map(_may_fail, ast.walk(test))
    )


def _may_fail(node: ast.AST) -> bool:
    if isinstance(node, ast.BinOp) and isinstance(node.op, (ast.Div, ast.FloorDiv, ast.Mod)):
        return not isinstance(node.right, ast.Constant)
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Pow):
        return not isinstance(node.left, ast.Constant) or not isinstance(node.right, ast.Constant)
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Mult):
        return not isinstance(node.left, ast.Constant) and not isinstance(node.right, ast.Constant)
    return isinstance(node, ast.Call) and ast.unparse(node.func) in ("sqrt", "log", "log10")


def _members(values: object) -> object:
    """What `in` looks among, in a form that can be read more than once."""
    if isinstance(values, Mapping):
        return list(values.keys())
    if hasattr(values, "read_all"):  # An Arrow reader.
        return values.read_all()
    return list(values) if isinstance(values, Iterator) else values


def _constant(node: ast.expr, value: object) -> _Constant:
    value = value.item() if isinstance(value, np.generic) else value
    if not isinstance(value, (Real, str, bytes)):
        raise _refusal(node, "is not one number or text")
    return _Constant(value)


def _common_type(node: ast.expr, *operands: _Operand) -> str:
    types = {operand.type for operand in operands}
    if "symbol" in types and len(types) > 1:
        raise _refusal(node, "mixes text with a number")
    if types & {"symbol", "float"}:
        return "symbol" if "symbol" in types else "float"
    columns = {operand.type for operand in operands if isinstance(operand, Term)}
    return "unsigned" if columns == {"unsigned"} else "number"


def _conversion_keeps_order(one: _Operand, other: _Operand) -> bool:
    constants = [each for each in (one, other) if isinstance(each, _Constant)]
    if one.type == other.type or (constants and "float" not in (one.type, other.type)):
        return True
    return any(abs(each.value) < 2**53 and float(each.value) == each.value for each in constants)


def _refusal(node: ast.expr, why: str) -> InputError:
    return InputError(f"in the filter, `{ast.unparse(node)}` {why}.")
