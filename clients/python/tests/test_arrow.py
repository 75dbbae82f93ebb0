"""Rows go to pyarrow, polars and DuckDB, and come from them."""

import numpy as np
import pytest

import accrete

pyarrow = pytest.importorskip("pyarrow")
polars = pytest.importorskip("polars")
duckdb = pytest.importorskip("duckdb")

EXTREMES = {
    "id": [-(2**63), 2**53 + 1, 2**63 - 1],
    "big": [0, 2**63, 2**64 - 1],
    "mass": [-np.inf, 5e-324, 0.1],
    "name": ["", "Ω\t\n", "a\0b"],
}
TYPES = pyarrow.schema(zip(EXTREMES, ["int64", "uint64", "float64", "large_string"]))
MANY = 150_000


@pytest.fixture(scope="module")
def stored(cluster):
    spin = {"id": [2**63 - 1], "value": [0.5]}
    cluster.load("arrow", {"extreme": EXTREMES, "spin": spin, "many": {"n": np.arange(MANY)}})
    return cluster.dataset("arrow")


def test_every_type_arrives_whole(stored):
    rows = stored.rows("extreme", order_by="id")
    assert pyarrow.table(rows).equals(pyarrow.table(EXTREMES, TYPES))
    assert polars.DataFrame(rows).to_dict(as_series=False) == EXTREMES
    assert duckdb.sql("from rows").fetchall() == list(zip(*EXTREMES.values()))


def test_no_rows_still_have_their_types(stored):
    rows = stored.rows("extreme", where="mass > 1")
    assert pyarrow.table(rows).equals(TYPES.empty_table())
    assert polars.DataFrame(rows).shape == (0, 4)
    assert duckdb.sql("select count(name) from rows").fetchall() == [(0,)]


def test_a_missing_field_is_null(stored):
    rows = stored.rows("extreme", "spin", order_by="id")
    assert pyarrow.table(rows)["spin"].to_pylist() == [None, None, 0.5]


def test_many_batches_stream_in_order_and_more_than_once(stored):
    rows = stored.rows("many", order_by="n")
    batches = list(pyarrow.RecordBatchReader.from_stream(rows))
    assert len(batches) == 3 and np.array_equal(pyarrow.table(rows)["n"], np.arange(MANY))
    assert duckdb.sql("select n from rows limit 1").fetchall() == [(0,)]
    assert duckdb.sql("select count(*) from rows a join rows b using (n)").fetchall() == [(MANY,)]
    assert polars.DataFrame(rows)["n"].sum() == MANY * (MANY - 1) // 2


def test_a_failure_in_the_stream_is_not_taken_for_its_end(stored, monkeypatch):
    rows = stored.rows("many")
    monkeypatch.setattr(accrete.blocks, "digest", lambda count, columns: 1)
    for read in (pyarrow.table, polars.DataFrame, lambda rows: duckdb.sql("from rows").fetchall()):
        with pytest.raises(Exception, match="wrong digest"):
            read(rows)


def test_bytes_that_are_no_text_are_refused(cluster):
    rows = cluster.query("?- given(name).", facts={"given": [b"\xff"]}).rows()
    with pytest.raises(Exception, match="name holds bytes that are not UTF-8"):
        pyarrow.table(rows)


@pytest.mark.parametrize("convert", [pyarrow.table, polars.DataFrame, duckdb.from_arrow])
def test_their_tables_are_facts(cluster, convert):
    table = pyarrow.table(EXTREMES, TYPES)
    answer = cluster.query('.output mine(order="id")', facts={"mine": convert(table)})
    assert pyarrow.table(answer.rows()).equals(table)
    gappy = convert(pyarrow.table({"id": [2**53 + 1, None]}))
    with pytest.raises(accrete.InputError, match="column id of mine is masked at index 1"):
        cluster.query(".output mine", facts={"mine": gappy})


@pytest.mark.parametrize(
    "given",
    [
        pyarrow.array(["a", "b"]),
        {"name": pyarrow.chunked_array([["a"], ["b"]])},
        polars.Series(["a", "b"], dtype=polars.Categorical),
        polars.DataFrame({"name": ["a", "b"]}, {"name": polars.Categorical}),
    ],
)
def test_their_columns_are_facts(cluster, given):
    answer = cluster.query("?- mine(name) order by name.", facts={"mine": given})
    assert answer["answer"].tolist() == [("a",), ("b",)]


@pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")
def test_a_true_relation_with_no_columns_has_a_row(cluster):
    answer = cluster.query(".decl yes, no() .output yes, no yes(). no() :- !yes().")
    assert [pyarrow.table(answer.rows(name)).num_rows for name in ("yes", "no")] == [1, 0]


def test_a_column_of_no_strings_holds_symbols(cluster):
    frame = polars.DataFrame({"kind": ["central"]})
    for rows in (0, 1):
        cluster.load("no_strings", {"r": frame[:rows]}, append=True)
    assert cluster.query("?- r(kind).", "no_strings")["answer"].tolist() == [("central",)]


def test_times_of_separate_files_must_have_one_unit(cluster, allowed):
    from pyarrow import parquet

    for unit in ("ms", "ns"):
        times = pyarrow.array([1], pyarrow.timestamp(unit))
        parquet.write_table(pyarrow.table({"t": times}), allowed / f"{unit}.parquet")

    def load(dataset, *units, **options):
        inputs = "".join(f' .input r(filename="{unit}.parquet")' for unit in units)
        read = cluster.load_on_nodes if dataset == "times" else cluster.load_files
        read(dataset, ".decl r(t: number)" + inputs, folder=allowed, **options)

    with pytest.raises(accrete.InputError, match="millis, and others in nanos"):
        load("times", "ms", "ns")
    with pytest.raises(accrete.InputError, match="millis, and others in nanos"):
        files = [f"--from=r={allowed / unit}.parquet" for unit in ("ms", "ns")]
        cluster._command("query", "-e", ".decl r(t: number) .input r .output r", *files)
    load("times", "ms")
    load("times", "ms", append=True)
    cluster.backup("times", allowed / "backups/times")
    cluster.restore("times2", allowed / "backups/times")
    for dataset in ("times", "times2"):
        with pytest.raises(accrete.InputError, match="millis, and others in nanos"):
            load(dataset, "ns", append=True)
    load("times", "ns", replace=True)


@pytest.mark.parametrize("kind", ["number", "float"])
def test_times_must_fit_a_column_that_has_no_recorded_unit(cluster, allowed, kind):
    """Plain integers record no more than an earlier release did of times."""
    from pyarrow import parquet

    name, seconds = "untimed-" + kind, 1_700_000_000
    schema = f'.decl r(t: {kind}) .input r(filename="{name}.parquet")'
    cluster.load(name, {"r": [-1, seconds * 10**3, seconds * 10**3 + 1]}, schema=schema)

    def append(unit, value):
        times = pyarrow.array([value], pyarrow.timestamp(unit))
        parquet.write_table(pyarrow.table({"t": times}), allowed / f"{name}.parquet")
        return cluster.load_on_nodes(name, schema, allowed, append=True)

    with pytest.raises(accrete.InputError, match="no recorded unit.*not to be in micros"):
        append("us", seconds * 10**6)
    (stored,) = append("ms", seconds * 10**3 // 4)["relations"]
    assert (stored["loaded_rows"], stored["columns"][0]["time_unit"]) == (4, "millis")
