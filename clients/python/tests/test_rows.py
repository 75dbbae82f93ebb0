"""Rows go in and come out unchanged, or are refused."""

import gzip
import random
import os
import re
from collections import namedtuple
from fractions import Fraction

import numpy as np
import pytest
from support import copying

import accrete


def test_extreme_values_survive_a_round_trip(cluster):
    rows = {
        (-(2**63), 2**64 - 1, 0.1, "tab\tand\nline"),
        (2**63 - 1, 2**63, -np.inf, "Ω, longer than eight bytes"),
        (2**53 + 1, 1, 5e-324, ""),
        (0, 0, 3, "not UTF-8: \udcff"),
    }
    program = copying("a: number, b: unsigned, c: float, d: symbol")
    cluster.load("extremes", {"given": rows})
    answer = cluster.query(program, "extremes")
    assert set(answer["copy"].tolist()) == rows
    assert set(cluster.query(program, facts={"given": rows})["copy"].tolist()) == rows

    pytest.importorskip("pandas")
    assert list(answer.frame().dtypes)[:3] == [np.int64, np.uint64, np.float64]
    assert set(answer.frame().itertuples(index=False, name=None)) == rows
    preview = cluster.preview("extremes", "given")
    assert list(preview.dtypes) == list(answer.frame().dtypes)
    assert set(preview.itertuples(index=False, name=None)) == rows


def test_a_preview_may_be_longer_than_a_page(cluster):
    pytest.importorskip("pandas")
    rows = np.arange(400_000).reshape(-1, 10)
    cluster.load("long-preview", {"r": rows})
    assert len(cluster.preview("long-preview", "r", rows=30_000)) == 30_000
    whole = cluster.preview("long-preview", "r", rows=10**6)
    assert sorted(whole.values.tolist()) == rows.tolist()


def test_many_blocks_and_pages(cluster):
    pandas = pytest.importorskip("pandas")
    ids = np.random.default_rng(1).permutation(300_000) * (2**44 + 1)
    program = copying("id: number, small: number")
    frame = pandas.DataFrame({"other": 0.5, "Small": (ids % 7).astype(np.int8), "ID": ids})
    cluster.load("many", {"given": frame[:10]}, schema=program)
    cluster.load("many", {"given": frame[10:]}, schema=program, append=True)
    copy = cluster.query(program, "many")["copy"]
    assert np.array_equal(np.sort(copy["id"]), np.sort(ids))
    assert np.array_equal(copy["small"], copy["id"] % 7)


@pytest.mark.parametrize(
    "rows, expected",
    [
        (7, [7]),
        (np.int32(7), [7]),
        (range(2), [0, 1]),
        ([], []),
        (np.array([[4], [5]], ">i4"), [4, 5]),
        (np.array([(6, 0)], [("x", "u2"), ("y", "f4")]), [6]),
    ],
)
def test_the_shapes_that_facts_may_have(cluster, rows, expected):
    answer = cluster.query(copying("x: number"), facts={"given": rows})
    assert sorted(answer["copy"]["x"]) == expected


@pytest.mark.parametrize(
    "columns, rows, message",
    [
        ("x: number", np.array([1e18]), "holds float values"),
        ("x: number", np.array([2**63], np.uint64), "holds 9223372036854775808"),
        ("x: unsigned", [-1], "holds -1"),
        ("x: float", [0.5, 2**53 + 1], "holds 9007199254740993"),
        ("x: float", [0.5, np.nan], "NaN at index 1"),
        ("x: symbol", ["a", None], "holds NoneType values"),
        ("x: number, y: number", {"y": [1], "z": [2]}, "given the columns y, z"),
        ("x: number, y: number", {"x": [1], "y": [2, 3]}, "equally long"),
    ],
)
def test_nothing_is_rounded_wrapped_or_guessed(cluster, columns, rows, message):
    with pytest.raises(accrete.InputError, match=message):
        cluster.load("refused", {"given": rows}, schema=copying(columns))
    assert "refused" not in [dataset["name"] for dataset in cluster.datasets()]


def test_named_tuples_are_taken_by_name(cluster):
    program = copying("halo: number, descendant: number")
    link = namedtuple("Link", "descendant halo")(20, 10)
    assert cluster.query(program, facts={"given": [link]})["copy"].tolist() == [(10, 20)]
    for other in ((1, 2), namedtuple("Link", "halo descendant")(1, 2)):
        with pytest.raises(accrete.InputError, match="same fields"):
            cluster.query(program, facts={"given": [link, other]})


def test_hdf5_files_by_glob(cluster, tmp_path):
    h5py = pytest.importorskip("h5py")
    for i in range(3):
        with h5py.File(tmp_path / f"snap.{i}.hdf5", "w") as file:
            file["PartType4/ParticleIDs"] = np.array([2**64 - 1 - i], np.uint64)
    program = copying("id: unsigned")
    files = {"given": tmp_path / "snap.*.hdf5"}
    cluster.load_files("stars", program, files, group="PartType4", columns=["ParticleIDs"])
    ids = cluster.query(program, "stars")["copy"]["id"]
    assert sorted(ids.tolist()) == [2**64 - 3, 2**64 - 2, 2**64 - 1]


def test_a_bad_row_names_its_place(cluster, tmp_path):
    file = tmp_path / "given.facts.gz"
    file.write_bytes(gzip.compress(b"1\nx17\n"))
    with pytest.raises(accrete.InputError, match=re.escape(f"{file}:2:1: 'x17'")):
        cluster.load_files("bad", copying("x: number"), folder=tmp_path)


def test_nodes_read_only_allowed_folders(cluster, allowed, tmp_path):
    program = copying("x: number")
    for place in (allowed, tmp_path):
        (place / "given.facts").write_text("5\n")
    cluster.load_on_nodes("inside", program, allowed)
    assert cluster.query(program, "inside")["copy"].tolist() == [(5,)]
    with pytest.raises(accrete.Forbidden):
        cluster.load_on_nodes("outside", program, tmp_path)


def test_large_copies_with_other_times_are_compared_and_loaded(cluster, allowed, monkeypatch):
    folder = allowed / "copies"
    folder.mkdir()
    file = folder / "given.facts"
    file.write_text("1000001\n" * 3_000_000)
    post, compared = accrete.loading.Loader._post, []

    def touching(loader, target, body, turn=0):
        """Once one node has looked, the others find the file changed at another time."""
        answer = post(loader, target, body, turn)
        if target.endswith("files"):
            compared.append(body.get("compare_every_byte", False))
            os.utime(file, (len(compared), len(compared)))
        return answer

    monkeypatch.setattr(accrete.loading.Loader, "_post", touching)
    loaded = cluster.load_on_nodes("copies", copying("x: number"), folder)
    given = loaded["relations"][0]
    assert (compared, given["loaded_rows"], given["rows"]) == ([False, True], 3_000_000, 1)


def test_rows_that_were_altered_on_the_way_are_refused(cluster, monkeypatch):
    answer = cluster.query(copying("x: number"), facts={"given": [1, 2]})
    monkeypatch.setattr(accrete.blocks, "decode", lambda _: (2, [np.array([1, 3])]))
    with pytest.raises(accrete.AccreteError, match="wrong digest"):
        answer["copy"]


def test_the_cluster_itself_refuses_nan(cluster, monkeypatch):
    block = accrete.blocks.encode(["float"], [np.array([np.nan])])
    monkeypatch.setattr(accrete.blocks, "encode", lambda *_: block)
    with pytest.raises(accrete.InputError, match="NaN"):
        cluster.load("nan", {"given": 0.5})
    with pytest.raises(accrete.InputError, match="NaN"):
        cluster.query(copying("x: float"), facts={"given": 0.5})


def test_mutated_blocks_are_stored_or_refused(cluster, monkeypatch):
    dice = random.Random(1)
    encode = accrete.blocks.encode

    def damaged(types, columns):
        block = bytearray(encode(types, columns))
        block[dice.randrange(len(block))] = dice.choice([0, 0x7F, 0xFF, dice.randrange(256)])
        return bytes(block[: dice.choice([None, None, dice.randrange(len(block))])])

    rows = {"given": [(1, 0.5, "a"), (2, np.inf, "b")]}
    cluster.load("mutants", rows)
    monkeypatch.setattr(accrete.blocks, "encode", damaged)
    epoch = cluster.status()["epoch"]
    refused = 0
    for _ in range(200):
        try:
            cluster.load("mutants", rows, append=True)
        except accrete.InputError:
            refused += 1
    assert 0 < refused < 200
    assert cluster.status()["epoch"] == epoch


def test_the_library_reads_a_real_galacticus_file(cluster, trees):
    file = trees / "splitForests-milliMillennium-tree1000019000000.hdf5"
    cluster.load_files("nodes", "from-galacticus", {"node": file}, format="galacticus")
    cluster.query("from-galacticus", "nodes", save_as="catalogue")
    labels = cluster.query("forests", "catalogue")["forest"]["label"]
    assert labels.tolist() == [1000019000000] * 14869


def test_names_that_differ_only_in_case_are_different_columns(cluster):
    program = copying("z: number, Z: number")
    assert cluster.query(program, facts={"given": {"z": [1], "Z": [2]}})["copy"].tolist() == [
        (1, 2)
    ]
    with pytest.raises(accrete.InputError):
        cluster.query(program, facts={"given": {"z": [1]}})
    cluster.load("cases", {"given": {"z": [1], "Z": [2]}})
    with pytest.raises(accrete.InputError, match="stored order"):
        cluster.load("cases", {"given": {"Z": [2], "z": [1]}}, append=True)


@pytest.mark.parametrize(
    "rows, problem",
    [
        ({"x": np.ma.array([1.0, 2.0], mask=[False, True])}, "masked at index 1"),
        (np.ma.array([(1.0,), (2.0,)], [("x", float)], mask=[(False,), (True,)]), "masked"),
        (np.array([1], np.longdouble) / 3, "rounded"),
        ([Fraction(1, 3)], "rounded"),
    ],
)
def test_masked_and_rounded_values_are_refused(cluster, rows, problem):
    with pytest.raises(accrete.InputError, match=problem):
        cluster.query(copying("x: float"), facts={"given": rows})


def test_a_mask_in_a_field_of_its_own_hides_its_values(cluster):
    rows = np.array([(1.5, False), (2.5, True)], [("x", float), ("x.mask", bool)])
    for given in (rows, {"x": [1.5, 2.5], "x.mask": [False, True]}):
        with pytest.raises(accrete.InputError, match="masked at index 1"):
            cluster.query(copying("x: float"), facts={"given": given})
        with pytest.raises(accrete.InputError, match="masked at index 1"):
            cluster.load("masked", {"given": given})
    assert len(cluster.query(copying("x: float"), facts={"given": rows[:1]})["copy"]) == 1
    assert len(cluster.query(copying("a: float, b: number"), facts={"given": rows})["copy"]) == 2


def test_an_empty_name_drops_nothing(cluster):
    cluster.load("kept", {"given": [1]})
    with pytest.raises(accrete.InputError):
        cluster.drop("kept", "")
    assert len(cluster.query(copying("c0: number"), "kept")["copy"]) == 1


def test_a_page_of_text_has_the_bytes_of_its_symbols(cluster):
    answer = cluster.query(copying("x: symbol"), facts={"given": [b"\xe9"]})
    assert (
        cluster._connection.call("GET", f"queries/{answer.id}/outputs/copy?format=text")
        == b"\xe9\n"
    )


@pytest.mark.parametrize("symbol", ["a\tb", "a\nb", "a\r"])
def test_a_page_of_text_is_refused_if_a_symbol_would_split_its_row(cluster, symbol):
    answer = cluster.query(copying("x: symbol"), facts={"given": [symbol]})
    with pytest.raises(accrete.AccreteError, match="would split its row"):
        cluster._connection.call("GET", f"queries/{answer.id}/outputs/copy?format=text")


def test_a_missing_value_is_refused_by_its_index(cluster):
    pandas = pytest.importorskip("pandas")
    masked = np.ma.array([1, 2], mask=[False, True])
    for column in (list(masked), masked.tolist(), pandas.Series([1, None], dtype="Int64")):
        with pytest.raises(accrete.InputError, match="no value at index 1"):
            cluster.load("holes", {"r": {"x": column}})
    with pytest.raises(accrete.InputError, match="masked at index 0"):
        cluster.load("holes", {"r": np.ma.stack([masked, masked])})


def test_series_whose_labels_are_in_different_orders_are_refused(cluster):
    mass = pytest.importorskip("pandas").Series([2, 1])
    with pytest.raises(accrete.InputError, match="different orders"):
        cluster.load("shifted", {"r": {"a": mass, "b": mass.sort_values()}})


def test_pages_of_a_stored_relation_are_of_one_version(cluster):
    def page(query):
        return cluster._connection.json("GET", f"datasets/paged/relations/n?{query}")

    cluster.load("paged", {"n": [7, 7, 8]})
    first = page("limit=1")
    rest = f"from=1&version={first['version']}"
    cluster.load("paged", {"other": [1]})
    assert first["loaded_rows"] == 3
    assert sorted(first["rows"] + page(rest)["rows"]) == [["7"], ["7"], ["8"]]
    cluster.load("paged", {"n": [9]}, append=True)
    for format in ("json", "text", "block"):
        with pytest.raises(accrete.NotFound, match="has changed"):
            page(f"{rest}&format={format}")


def test_integers_of_mixed_types_are_not_rounded(cluster):
    mixed = [np.int64(2**53), np.uint64(2**53 + 1)]
    with pytest.raises(accrete.InputError, match="does not fit"):
        cluster.query(".decl r(a: float) .output r", facts={"r": mixed})


def test_a_later_page_must_name_its_version(cluster):
    cluster.load("unversioned", {"n": [7, 8]})
    with pytest.raises(accrete.InputError, match="needs the `version`"):
        cluster._connection.json("GET", "datasets/unversioned/relations/n?from=1")


def test_a_preview_has_the_columns_of_its_own_rows(cluster, monkeypatch):
    pytest.importorskip("pandas")
    cluster.load("swapped", {"link": {"halo": [1], "descendant": [2]}})
    call, replacements = cluster._connection.call, [{"link": {"descendant": [2], "halo": [1]}}]

    def replacing(*arguments, **options):
        answer = call(*arguments, **options)
        if replacements:
            relations = replacements.pop()
            cluster.drop("swapped")
            cluster.load("swapped", relations)
        return answer

    monkeypatch.setattr(cluster._connection, "call", replacing)
    assert cluster.preview("swapped", "link").to_dict("list") == {"halo": [1], "descendant": [2]}
    assert not replacements


@pytest.mark.parametrize(
    "options", [dict(maxshape=(None,)), dict(fletcher32=True, maxshape=(None,)), {}]
)
def test_an_index_of_many_chunks_is_read(cluster, tmp_path, options):
    h5py = pytest.importorskip("h5py")
    values = np.arange(140_000)
    with h5py.File(tmp_path / "given.h5", "w", libver="latest") as file:
        file.create_dataset("x", data=values, chunks=(1,), **options)
    program = copying("row: number, x: number")
    cluster.load_files(tmp_path.name, program, folder=tmp_path, columns=["@row", "x"])
    copy = cluster.query(program, tmp_path.name)["copy"]
    assert len(copy) == len(values) and (copy["row"] == copy["x"]).all()


@pytest.mark.parametrize("on_nodes", [False, True])
def test_an_input_with_no_file_is_named(cluster, allowed, on_nodes):
    folder = allowed / f"partial{on_nodes}"
    folder.mkdir()
    (folder / "given.facts").write_text("5\n")

    def load(more):
        call = cluster.load_on_nodes if on_nodes else cluster.load_files
        call(folder.name, copying("x: number") + more, folder=folder)

    with pytest.raises(accrete.InputError, match="absent: no such file"):
        load(' .input given(filename="absent")')
    with pytest.warns(UserWarning, match="Leaving out other"):
        load(" .decl other(x: number) .input other")


def test_a_pattern_names_nothing_outside_the_allowed_folders(cluster, allowed, tmp_path):
    (tmp_path / "private-name").symlink_to("nothing")
    (allowed / "way-out").symlink_to(tmp_path)
    program = '.decl r(x: number) .input r(filename="way-out/*")'
    with pytest.raises(accrete.Forbidden) as refusal:
        cluster.load_on_nodes("probe", program, allowed)
    assert "private-name" not in str(refusal.value)


def test_two_columns_of_one_name_are_refused(cluster):
    pandas = pytest.importorskip("pandas")
    with pytest.raises(accrete.InputError, match="several columns named mass"):
        cluster.load("twins", {"r": pandas.DataFrame([[1, 2]], columns=["mass", "mass"])})


@pytest.mark.parametrize("column", ["abc", b"abc", {0: 5.5, 1: 6.5}])
def test_letters_and_keys_are_not_taken_for_a_column(cluster, column):
    with pytest.raises(accrete.InputError, match="columns of one dimension"):
        cluster.load("keys", {"r": {"x": column}})


def test_a_series_is_stored_with_its_named_index(cluster):
    pandas = pytest.importorskip("pandas")
    halos = pandas.DataFrame({"halo": [7, 8, 9, 9], "mass": [2, 2, 1, 0]}).groupby("halo")
    cluster.load("series", {"total": halos["mass"].sum(), "sizes": halos.size()})
    rows = cluster.query("?- total(halo: h, mass: m), sizes(h, n).", "series")["answer"]
    assert set(rows.tolist()) == {(7, 2, 1), (8, 2, 1), (9, 1, 2)}
    rows = cluster.query("?- given(m).", facts={"given": halos["mass"].sum()})["answer"]
    assert set(rows.tolist()) == {(1,), (2,)}


@pytest.mark.parametrize("dtype", ["string", object])
def test_a_frame_with_no_rows_can_be_appended(cluster, tmp_path, dtype):
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"id": [1], "kind": pandas.Series(["central"], dtype=dtype)})
    for rows in (0, 1, 0) if dtype == "string" else (1, 0):
        cluster.load(tmp_path.name, {"r": frame[:rows]}, append=True)
    assert cluster.query("?- r(i, k).", tmp_path.name)["answer"].tolist() == [(1, "central")]


@pytest.mark.xfail(
    strict=True, raises=accrete.AccreteError, reason="journal/bugs/empty-frame-has-wrong-types.md"
)
def test_a_frame_of_no_objects_can_begin_a_relation(cluster, tmp_path):
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"id": [1], "kind": pandas.Series(["central"], dtype=object)})
    for rows in (0, 1):
        cluster.load(tmp_path.name, {"r": frame[:rows]}, append=True)
    assert cluster.query("?- r(i, k).", tmp_path.name)["answer"].tolist() == [(1, "central")]


def test_a_named_index_is_a_column(cluster):
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"halo": [1, 2, 3], "host": [7, 7, 8]}).set_index("halo")
    cluster.load("indexed", {"given": frame})
    both = {(1, 7), (2, 7), (3, 8)}
    assert set(cluster.query("?- given(halo: a, host: b).", "indexed")["answer"].tolist()) == both
    for columns, rows in {
        "halo: number": {(1,), (2,), (3,)},
        "host: number": {(7,), (8,)},
        "a: number, b: number": both,
    }.items():
        assert set(cluster.query(copying(columns), facts={"given": frame})["copy"].tolist()) == rows
    with pytest.raises(accrete.InputError, match="was given the columns halo, host"):
        cluster.query(copying("a: number"), facts={"given": frame})
