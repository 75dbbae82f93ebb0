"""Answers are read a few batches at a time."""

import os
import signal

import numpy as np
import pytest

import accrete

ROWS = 200_000
COUNTDOWN = f"?- n = range(0, {ROWS}), half = to_float(n) / 2 order by n desc."


@pytest.fixture(scope="module")
def rows(cluster):
    return cluster.query(COUNTDOWN).rows()


@pytest.mark.parametrize("size", [30_000, 150_000])
def test_batches_have_the_size_and_keep_the_order(rows, size):
    batches = list(rows.batches(size))
    assert [len(batch) for batch in batches] == [size] * (ROWS // size) + [ROWS % size]
    whole = np.concatenate(batches)
    assert whole.tolist() == [(n, n / 2) for n in reversed(range(ROWS))]
    assert np.array_equal(np.asarray(rows), whole)


def test_a_reader_that_stops_has_fetched_only_a_few_batches(rows, monkeypatch):
    decoded = []
    decode = accrete.blocks.decode
    monkeypatch.setattr(accrete.blocks, "decode", lambda block: decoded.append(1) or decode(block))
    batches = rows.batches(100)
    assert next(batches)["n"][0] == ROWS - 1
    batches.close()
    assert len(decoded) <= 8
    with pytest.raises(accrete.InputError, match="1 or more"):
        rows.batches(0)


def test_a_wrong_digest_withholds_the_last_batch(rows, monkeypatch):
    monkeypatch.setattr(accrete.blocks, "digest", lambda count, columns: 1)
    batches = rows.batches(ROWS // 2)
    next(batches)
    with pytest.raises(accrete.AccreteError, match="wrong digest"):
        next(batches)


def test_reading_goes_on_when_the_leader_is_killed(doomed):
    batches = doomed.query(COUNTDOWN).rows().batches(5_000)
    first = next(batches)
    os.kill(
        next(node["pid"] for node in doomed.status()["nodes"] if node["leader"]), signal.SIGKILL
    )
    assert np.concatenate([first, *batches])["n"].tolist() == list(reversed(range(ROWS)))
