"""A filter never rounds an integer, since halo ids have more digits than floats."""

import itertools
import math
from fractions import Fraction

import numpy as np
import pytest

import accrete

COLUMNS = ("id", "big", "x")
NEAR = [
    centre + step for centre in (1, 2048, 2**53, 10**18, 2**63 - 2) for step in (-1, 0, 1)
]
SIGNED = {*NEAR, *(-value for value in NEAR), -(2**63)}
UNSIGNED = {*NEAR, 2**63, 2**63 + 1, 2**64 - 1}
FLOATS = {*map(float, SIGNED | UNSIGNED), 0.5, math.nextafter(2048, 0), 1e23, math.inf, -math.inf}
ROWS = sorted(itertools.product(SIGNED, UNSIGNED, FLOATS))
PARAMS = {"odd": 2**53 + 1, "half": Fraction(2**54 + 1, 2), "infinity": math.inf}


@pytest.fixture(scope="module")
def large(cluster):
    relations = {
        "thing": dict(zip(COLUMNS, map(list, zip(*ROWS)))),
        "halo": {"id": [1, 40]},
        "age": {"halo": [1], "value": [0.5]},
    }
    cluster.load("large-integers", relations)
    return cluster.dataset("large-integers")


def assert_as_in_python(large, where):
    code = compile(where, "where", "eval")
    names = {**PARAMS, "floor": math.floor, "ceil": math.ceil, "log10": math.log10}
    expected = [row for row in ROWS if eval(code, {**names, **dict(zip(COLUMNS, row))})]
    assert sorted(large.rows("thing", where=where, params=PARAMS).array().tolist()) == expected


@pytest.mark.parametrize("test", ["<", "<="])
@pytest.mark.parametrize(
    "left, right",
    [
        ("id", "1e18"),
        ("-2.0**53", "id"),
        ("big", "2.0**64"),
        ("id", "infinity"),
        ("half", "id"),
        ("id", "x"),
        ("x", "big"),
        ("id", "big"),
        ("x", "odd"),
        ("10**23", "x"),
        ("odd", "2.0**53"),
    ],
)
def test_comparisons_between_types_are_exact(large, left, test, right):
    assert_as_in_python(large, f"{left} {test} {right}")


@pytest.mark.parametrize(
    "where",
    [
        "x == odd or x == 10**18",
        "x != odd",
        "id == big",
        "floor(id) == odd or ceil(big) in [odd]",
        "0 < id < 5000 and id / 2 > 1024",
        "big > 5000 or big * 0.5 > 1024",
        "0 < id < 5000 < id * 2.5",
        "id % 1000 / 2 == 0.5",
        "big > 0 and log10(big) > 17",
        "x * 10**30 > 1e40",
    ],
)
def test_what_rounds_no_id_means_what_it_does_in_python(large, where):
    assert_as_in_python(large, where)


@pytest.mark.parametrize(
    "where", ["id - 1e18 == 1", "id < 0 and id / 1 < x", "floor(big / 1000) == 5", "big * x > 0"]
)
def test_arithmetic_that_would_round_a_stored_integer_fails(large, where):
    with pytest.raises(accrete.QueryFailed, match="too many digits for a float"):
        large.rows("thing", where=f"x < infinity and x > 0 and {where}", params=PARAMS)


def test_a_power_of_integers_is_not_rounded(large):
    with pytest.raises(accrete.QueryFailed, match="too many digits for a float"):
        large.rows("halo", where="3**id == 3**40")
    assert large.rows("halo", where="3.0**id > 1e19")["id"].tolist() == [40]


@pytest.mark.parametrize(
    "where, message",
    [
        ("x - odd == 0", "too many digits for a float"),
        ("id > odd + 0.5", "too many digits for a float"),
        ("id > odd / 1", "too many digits for a float"),
        ("x < 10**400", "too large for a float"),
        ("id == x", "equates an integer with a float"),
        ("id in [odd, 0.5]", "holds float values"),
        ("x in [odd, 0.5]", "does not fit"),
    ],
)
def test_a_constant_that_would_be_rounded_is_refused(large, where, message):
    with pytest.raises(accrete.InputError, match=message):
        large.rows("thing", where=where, params={"odd": np.int64(2**53 + 1)})


def test_a_value_to_fill_with_is_not_rounded(large):
    with pytest.raises(accrete.InputError, match="too many digits for a float"):
        large.rows("halo", "id, age", fill={"age": 2**53 + 1})
