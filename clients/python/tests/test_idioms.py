"""Each row of the guide's table of idioms gives one answer in DuckDB, pandas and Accrete."""

import re
from pathlib import Path

import numpy as np
import pytest

pandas = pytest.importorskip("pandas")
duckdb = pytest.importorskip("duckdb")

PAGE = Path(__file__).resolve().parents[3] / "docs/guide/sql-and-pandas.md"
IDIOMS = re.findall(r"(?m)^\| (.+) \| `(.+)` \| `(.+)` \| `(.+)` \|$", PAGE.read_text("utf-8"))


@pytest.fixture(scope="module")
def frames(cluster):
    random = np.random.default_rng(1)
    ids = np.arange(200)
    halo = {
        "id": ids,
        "descendant": random.integers(-1, 200, 200),
        "snapshot": ids // 40,
        "mass": random.lognormal(4, 1, 200),
        "host": ids - ids % 3,
    }
    velocity = {"halo": ids[::2], "vmax": random.random(100)}
    frames = {"halo": pandas.DataFrame(halo), "velocity": pandas.DataFrame(velocity)}
    cluster.load("idioms", frames)
    return frames


def test_no_row_of_the_table_is_passed_over():
    assert len(IDIOMS) == PAGE.read_text("utf-8").count("| `?- ") > 0


@pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")
@pytest.mark.parametrize("task, sql, python, question", IDIOMS, ids=[each[0] for each in IDIOMS])
def test_the_three_agree(cluster, frames, task, sql, python, question):
    found = sorted(cluster.query(question, "idioms")["answer"].tolist())
    with duckdb.connect() as database:
        for name, frame in frames.items():
            database.register(name, frame)
        by_sql = database.sql(sql).fetchall()
    by_pandas = eval(python, {"np": np, **frames}).to_numpy().tolist()
    assert found
    for expected in (by_sql, by_pandas):
        np.testing.assert_allclose(found, sorted(expected), rtol=1e-12)
