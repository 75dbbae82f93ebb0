"""The client carries on when nodes do not."""

import os
import signal

import pytest
from support import ENDLESS, eventually

import accrete


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "silent"])
def test_work_goes_on_without_the_leader(doomed, fault):
    leader = next(node for node in doomed.status()["nodes"] if node["leader"])
    client = accrete.connect(leader["id"])
    client.load("chain", {"edge": [(i, i + 1, 1) for i in range(200)]})
    endless = client.submit(ENDLESS)
    eventually(lambda: endless.status()["state"] == "running")

    os.kill(leader["pid"], fault)
    try:
        query = client.submit("shortest-paths", "chain", {"source": 0})
        assert dict(query.wait()["distance"].tolist()) == {i: i for i in range(201)}
        assert endless.cancel()["state"] == "cancelled"
        assert [status["id"] for status in client.queries()] == [query.id, endless.id]
    finally:
        if fault == signal.SIGSTOP:
            os.kill(leader["pid"], signal.SIGKILL)


def test_a_request_outlasts_a_lost_quorum(doomed, monkeypatch):
    query = doomed.submit(ENDLESS)
    eventually(lambda: query.status()["state"] == "running")
    paused = [node["pid"] for node in doomed.status()["nodes"] if node["coordinator"]][:2]

    def resume():
        while paused:
            os.kill(paused.pop(), signal.SIGCONT)

    def resume_at_the_first_refusal(status, problem):
        resume()
        return accrete.errors.from_problem(status, problem)

    monkeypatch.setattr(accrete.connection, "from_problem", resume_at_the_first_refusal)
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    try:
        eventually(lambda: query.status() and not paused)
    finally:
        resume()
    assert query.cancel()["state"] == "cancelled"


def test_a_cluster_that_is_not_there(tmp_path):
    with pytest.raises(accrete.Unavailable, match="127.0.0.1:1: .*refused"):
        accrete.connect("127.0.0.1:1")
    with pytest.raises(accrete.Unavailable, match="no cluster in"):
        accrete.connect(tmp_path)
