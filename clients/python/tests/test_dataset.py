"""Questions with no Datalog."""

import math

import numpy as np
import pytest

import accrete

pytestmark = pytest.mark.filterwarnings("error::accrete.ProgramWarning")

AWKWARD = 'x"), halo(_, _, _, _, _). // \\ {v0} $text_1 `id`\n'
COLUMNS = ("id", "snapshot", "mass", "name", "big")
THINGS = [
    (id, id % 5 - 2, id % 7 * 0.5, ["a", "b", AWKWARD][id % 3], 2**63 + id) for id in range(60)
]
HALOES = [
    (1, -1, 2, 80.0, 1),
    (2, -1, 2, 5.0, 1),
    (11, 1, 1, 30.0, 11),
    (12, 1, 1, 35.0, 12),
    (21, 11, 0, 20.0, 21),
]


def named(names, rows):
    return dict(zip(names, map(list, zip(*rows))))


@pytest.fixture(scope="module")
def daily(cluster):
    relations = {
        "thing": named(COLUMNS, THINGS),
        "halo": named(("id", "descendant", "snapshot", "mass", "host"), HALOES),
        "scale": {"snapshot": [0, 1, 2], "factor": [0.25, 0.5, 1.0]},
        "header": {"snapshot": [2], "name": ["Time"], "value": [1.0]},
        "spin": {"halo": [1, 21], "x": [0.5, 1.5], "y": [-1.0, -2.0]},
        "M200": {"host": [1, 11], "value": [90.0, 33.0]},
        "stars": {"halo": [1, 11], "value": [7, 3]},
        "twice": {"halo": [2, 2], "value": [1.0, 2.0]},
        "edge": {"from": [1, 2], "M (sun)": [3, 4]},
    }
    cluster.load("daily", relations)
    return cluster.dataset("daily")


def test_rows_that_look_alike_are_all_kept(daily):
    rows = daily.rows("thing", ["mass"], where="snapshot == 0")
    assert len(rows) == 12
    assert sorted(rows["mass"]) == sorted(row[2] for row in THINGS if row[1] == 0)
    assert sorted(daily.rows("thing").array().tolist()) == THINGS


@pytest.mark.parametrize(
    "where",
    [
        "1 < mass <= 2.5 and not (snapshot == 0 or name != 'a')",
        "(mass > 2) | (id < 3) & (snapshot != -1)",
        "id / 2 > 10 and id < 2.5e1",
        "snapshot % 3 == 1 or snapshot // 2 == -1 and id % -4 == -1",
        "-snapshot ** 2 < -1 and 2 ** snapshot < 1",
        "id > 0 and log10(id) >= 1.5 and abs(snapshot) == 2 and 1 / id > 0",
        "big >= 2**63 + 50 and mass < 10**20",
        "id in ids or name in ['b'] and snapshot not in (-2, 1)",
        "name == awkward and mass >= least",
        "-infinity < mass < infinity and id not in []",
        "mass < 0",
    ],
)
def test_a_filter_means_what_it_does_in_python(daily, where):
    params = {"ids": np.array([3, 4, 99]), "awkward": AWKWARD, "least": np.float32(1.5)}
    params["infinity"] = math.inf
    names = {**params, "log10": math.log10}
    expected = [row for row in THINGS if eval(where, {**names, **dict(zip(COLUMNS, row))})]
    assert len(expected) < len(THINGS) or "infinity" in where
    found = daily.rows("thing", where=where, params=params, order_by="id")
    assert found.array().tolist() == expected


def test_columns_that_python_cannot_spell(daily):
    found = daily.rows("edge", ["M (sun)"], where="`from` == 2 and `M (sun)` > 0")
    assert found["M (sun)"].tolist() == [4]


@pytest.mark.parametrize(
    "question, message",
    [
        ({"where": "id = 1 AND mass > 2"}, "not a Python expression"),
        ({"where": "id > 1 & mass < 2"}, "bracket each comparison"),
        ({"where": "mass"}, "not a comparison"),
        ({"where": "id == 1e3"}, "equates an integer with a float"),
        ({"where": "id in [1.0]"}, "holds float values"),
        ({"where": "name > 3"}, "mixes text with a number"),
        ({"where": "big > -1"}, "-1 is not a value of the type unsigned"),
        ({"where": "mass > x", "params": {"x": math.nan}}, "nan is not a value"),
        ({"where": "mass > x", "params": {"x": [1, 2]}}, "not one number"),
        ({"where": "mass > 1", "params": {"mass": 2}}, "both a column and in params"),
        ({"where": "print('hello') == 1"}, "is not one of abs"),
        ({"where": "spin > 1"}, "several values"),
        ({"where": "mas > 1"}, "Did you mean mass"),
        ({"columns": ["spin.z"]}, "only x, y"),
        ({"columns": ["edge"]}, "cannot be a field"),
        ({"columns": ["id", "id"]}, "each once"),
        ({"columns": ["id"], "fill": {"stars": 0}}, "not among the fields"),
        ({"limit": "1. ?- thing(x)"}, "Give a whole number"),
    ],
)
def test_a_mistake_is_refused_in_pythons_terms(daily, question, message):
    with pytest.raises((accrete.InputError, accrete.NotFound), match=message):
        daily.rows("thing", **question)


def test_the_first_rows_of_each_group(daily):
    found = daily.rows("thing", "snapshot, id", order_by="mass DESC, id", limit=2, per="snapshot")
    ordered = sorted(THINGS, key=lambda row: (-row[2], row[0]))
    first = [row for s in range(-2, 3) for row in [r for r in ordered if r[1] == s][:2]]
    assert found.array().tolist() == [(row[1], row[0]) for row in ordered if row in first]


def test_a_row_that_lacks_a_field_is_kept_unless_the_filter_needs_it(daily):
    found = daily.rows("halo", "id, M200, spin", order_by="M200 desc").array()
    assert found.dtype.names == ("id", "M200", "spin_x", "spin_y")
    nan = math.nan
    expected = [[1, 90, 0.5, -1], [2, 90, nan, nan], [11, 33, nan, nan], [12, nan, nan, nan]]
    np.testing.assert_equal(np.array(found.tolist()), [*expected, [21, nan, 1.5, -2]])
    assert daily.rows("halo", where="spin.y < 0", order_by="id")["id"].tolist() == [1, 21]


def test_a_field_is_never_made_up_or_doubled(daily):
    with pytest.raises(accrete.QueryFailed, match="the row of 21 has no stars.*fill="):
        daily.main_branches(1, "stars")
    assert daily.main_branches(1, "stars", fill={"stars": -1})["stars"].tolist() == [7, 3, -1]
    with pytest.raises(accrete.QueryFailed, match="the row of 2 has 2 values of twice"):
        daily.main_branches(2, "twice")
    with pytest.raises(accrete.QueryFailed, match="the header has no Tim"):
        daily.main_branches(1, "header.Tim")


def test_branches_and_trees(daily):
    found = daily.main_branches([1, 2], ["redshift"]).array()[["galaxy", "halo", "redshift"]]
    assert found.tolist() == [(1, 1, 0), (1, 11, 1), (1, 21, 3), (2, 2, 0)]
    heaviest = daily.rows("halo", order_by="mass desc", limit=1)["id"]
    assert daily.main_branches(heaviest, main_progenitor_by="mass")["halo"].tolist() == [1, 12]
    tree = daily.trees(where="M200 > 50 and id == host").array()[["halo", "main"]]
    assert tree.tolist() == [(1, 1), (11, 1), (12, 0), (21, 1)]
    assert len(daily.trees([])) == 0
    with pytest.raises(accrete.QueryFailed, match="galaxy 99 is not in the catalogue"):
        daily.trees(99)
    with pytest.raises(accrete.InputError, match="either the haloes' ids, or a filter"):
        daily.trees("mass > 1")


def test_tags_and_several_data_sets(cluster, daily):
    cluster.load("daily-own", {"age": {"halo": [1], "value": [9.5]}, "stars": [1]})
    tagged = cluster.tag("daily-own", "first")
    cluster.drop("daily-own", "age")
    both = cluster.dataset("daily", tagged)
    assert both.main_branches(1, "age")["age"][0] == 9.5
    with pytest.raises(accrete.InputError, match="stars is ambiguous"):
        both.rows("stars")
    with pytest.raises(accrete.InputError, match="no trees"):
        cluster.dataset(tagged).trees(1)
    with pytest.raises(accrete.NotFound):
        cluster.dataset("daily-absent")


def test_facts_need_no_declaration(cluster, daily):
    facts = {"mine": {"id": [1, 2], "M (x)": [0.5, 2.5], "M [x]": ["a", "b"]}, "wanted": [2]}
    question = "?- wanted(h), mine(id: h, M__x_: x, M__x__2: text), scale(h, a). // why"
    assert cluster.query(question, "daily", facts)["answer"].tolist() == [(2, 2.5, "b", 1.0)]
    rows = daily.rows("halo", "id", where="mass > 50")
    assert cluster.query("?- mine(h).", facts={"mine": rows})["answer"].tolist() == [(1,)]
    with pytest.raises(accrete.ProgramError, match="`yours` is not declared"):
        cluster.query("?- mine(h), yours(h).", facts={"mine": [1]})
    with pytest.raises(accrete.InputError, match="yours is not among the program's inputs"):
        cluster.query("?- mine(h).", facts={"mine": [1], "yours": [1]})


def test_a_frame_is_a_fact_and_rows_are_a_frame(cluster, daily):
    pandas = pytest.importorskip("pandas")
    frame = daily.rows("thing", order_by="id").frame()
    answer = cluster.query(".output mine", facts={"mine": frame})
    pandas.testing.assert_frame_equal(answer.frame().sort_values("id", ignore_index=True), frame)


@pytest.mark.parametrize("other", ["snapshot", "mass"])
@pytest.mark.parametrize("spell", [iter, lambda ids: map(int, ids), dict.fromkeys])
def test_a_list_may_be_used_twice(daily, spell, other):
    found = daily.rows("thing", where=f"id in ids or {other} in ids", params={"ids": spell([1, 2])})
    at = COLUMNS.index(other)
    assert sorted(found["id"]) == [row[0] for row in THINGS if {row[0], row[at]} & {1, 2}]


@pytest.mark.parametrize(
    "where",
    [
        "mass == 0 or id / mass > 20",
        "snapshot in [0] or id // snapshot > 20",
        "snapshot == 0 or mass == 0 or id % snapshot + 1 / mass > 1",
        "not (snapshot != 0 and id // snapshot > 20)",
        "not (snapshot == 0 or id // snapshot > 20)",
        "not 0 < snapshot < id // snapshot",
        "id > 1 or id**40 > 0",
        "(id in [0, 7, 8] and mass != 0 and id / mass > 1) or abs(mass) > 2",
        f"id in {list(range(0, 200, 7))} or id not in {list(range(20))} and 1 / mass > 1",
        " or ".join(f"(id in [{n}, {n + 1}] and mass * 2 > {n % 3})" for n in range(0, 60, 2)),
        " or ".join(f"(id in [{n}, {n + 1}] and 2 / (mass + 1) > 1)" for n in range(0, 60, 2)),
        " or ".join(f"abs(mass - {n}) < 0.1" for n in range(60)),
        " or ".join(f"sqrt((mass - {n}) ** 2) < 0.1" for n in range(60)),
        " or ".join(f"({n} < id + 1 < {n + 3} and 0 < mass * 2 < 5)" for n in range(0, 60, 5)),
    ],
)
def test_a_filter_stops_where_python_does(daily, where):
    expected = [
        row[0] for row in THINGS if eval(where, {"sqrt": math.sqrt}, dict(zip(COLUMNS, row)))
    ]
    assert sorted(daily.rows("thing", where=where)["id"]) == expected


def test_a_central_whose_host_is_minus_one_has_its_groups_field(cluster):
    haloes = {"id": [1, 2, 3], "host": [-1, 1, -1]}
    fields = {"M200": {"host": [1], "value": [9.0]}, "spin": {**haloes, "value": [0.5] * 3}}
    cluster.load("centrals", {"halo": haloes, **fields})
    box = cluster.dataset("centrals")
    assert sorted(box.rows("halo", where="spin > 0")["id"]) == [1, 2, 3]
    assert sorted(box.rows("halo", where="M200 > 1")["id"]) == [1, 2]
    found = box.rows("halo", ["id", "M200"], fill={"M200": 0.0}, order_by="id")
    assert found["M200"].tolist() == [9.0, 9.0, 0.0]


@pytest.mark.parametrize("names", [("a b", "a_b"), ("a_b", "a b"), ("a b", "ab"), ("é", "_", "è")])
def test_columns_that_a_program_spells_alike_read_back(cluster, names, tmp_path):
    row = tuple(range(len(names)))
    given = {"alike": named(names, [row])}
    cluster.load(tmp_path.name, given)
    question = f"?- alike({', '.join(f'v{at}' for at in row)})."
    assert cluster.query(question, tmp_path.name)["answer"].tolist() == [row]
    assert cluster.dataset(tmp_path.name).rows("alike").array().tolist() == [row]
    if "a_b" in names:
        for source in ({"dataset": tmp_path.name}, {"facts": given}):
            answer = cluster.query("?- alike(a_b: x).", **source)
            assert answer["answer"].tolist() == [(names.index("a_b"),)]


def test_a_galaxys_field_is_not_looked_up_at_another_snapshot(cluster):
    relations = {
        "infall": {"galaxy": [1, 2], "snapshot": [0, 2]},
        "sizes": {"halo": [1, 2], "snapshot": [2, 2], "radius": [8.0, 5.0]},
        "spins": {"snapshot": [2, 2], "id": [1, 2], "spin": [0.1, 0.2]},
    }
    cluster.load("fallen", relations)
    fallen = cluster.dataset("fallen")
    assert fallen.rows("infall", ["sizes"], where="galaxy == 2")["sizes"].tolist() == [5.0]
    for asked in ({"columns": ["sizes"]}, {"where": "sizes > 0"}, {"columns": ["spins"]}):
        with pytest.raises(accrete.QueryFailed, match="only at another snapshot"):
            fallen.rows("infall", **asked)
