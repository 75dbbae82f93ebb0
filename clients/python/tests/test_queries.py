"""A query's life, and who may do what."""

import pytest
from support import ENDLESS, counting, eventually

import accrete


def test_a_library_program_with_parameters(cluster, capsys):
    assert "shortest-paths" in [entry["name"] for entry in cluster.rules()]
    cluster.load("roads", {"edge": [(1, 2, 5), (2, 3, 5), (1, 3, 20)]}, schema="shortest-paths")
    answer = cluster.query("shortest-paths", "roads", {"source": 1}, progress=True)
    assert dict(answer["distance"].tolist()) == {1: 0, 2: 5, 3: 10}
    assert f"[{'#' * 20}] query {answer.id} complete" in capsys.readouterr().err
    assert "distance" in cluster.explain("shortest-paths", "roads", {"source": 1})


def test_a_profile_names_each_rule_with_its_line(cluster):
    answer = cluster.query(
        ".decl few(x: number)\n.decl pair(x: number, y: number)\n.output pair\n"
        "few(x) :- x = range(0, 300).\npair(x, y) :- few(x), few(y), x < y."
    )
    by_line = {each["line"]: each for each in answer.profile() if each["line"]}
    assert by_line[5]["rule"] == "pair(x, y) :- few(x), few(y), x < y."
    assert by_line[5]["rows"] >= 44_850 and by_line[5]["seconds"] > 0
    assert sum(each["joined"] for each in answer.profile()) == answer.status["tuples_joined"] > 0
    assert (
        sum(each["disk_bytes"] for each in answer.status["stages"])
        == answer.status["disk_bytes"]
        > 0
    )


def test_wide_rows_arrive_whole_in_shorter_pages(cluster):
    answer = cluster.query(
        """
        .decl text(n: number, t: symbol)
        text(0, "ab").
        text(n + 1, cat(t, t)) :- text(n, t), n < 15.
        .decl wide(i: number, t: symbol)
        .output wide
        wide(i, cat(t, to_string(i % 2))) :- text(15, t), i = range(0, 400).
        """
    )
    expected = {i: "ab" * 2**15 + str(i % 2) for i in range(400)}
    assert dict(answer["wide"].tolist()) == expected


def test_errors_carry_the_compilers_message(cluster, tmp_path):
    file = tmp_path / "typo.dl"
    file.write_text(".decl a(x: number)\na(x) :- b(x).\n")
    with pytest.raises(accrete.ProgramError, match=r"(?s)typo.dl:2:9.*\^") as raised:
        cluster.query(file)
    assert [(each["line"], each["column"]) for each in raised.value.diagnostics] == [(2, 9)]
    with pytest.raises(accrete.NotFound, match="main-branch"):
        cluster.query("main-brunch")
    with pytest.raises(accrete.NotFound):
        cluster.attach(987654)
    with pytest.raises(accrete.QueryFailed, match="zero"):
        cluster.query(counting(1) + ".decl q(x: number)\n.output q\nq(1 / x) :- n(x).")


def test_snapshot_reattach_and_cancel(cluster, folder):
    query = accrete.connect(folder).attach(cluster.submit(ENDLESS).id)
    with pytest.raises(TimeoutError):
        query.wait(0.1)
    first = eventually(lambda: len((taken := query.snapshot())["top"]) and taken)
    assert not first.complete and "PARTIAL" in repr(first)
    eventually(lambda: query.snapshot("top")["top"]["n"][0] > first["top"]["n"][0])
    query.cancel()
    with pytest.raises(accrete.QueryCancelled):
        query.wait()

    pytest.importorskip("pandas")
    assert "PARTIAL" in str(first.frame())


def test_saved_outputs_outlive_their_query(cluster):
    answer = cluster.query(counting(3), save_as="counted")
    assert cluster.attach(answer.id).snapshot().complete
    cluster.attach(answer.id).drop()
    assert answer.id not in [status["id"] for status in cluster.queries()]
    again = cluster.query(".decl n(x: number)\n.input n\n.output n", "counted")
    assert sorted(again["n"]["x"]) == [0, 1, 2, 3]
    cluster.drop("counted")


@pytest.mark.parametrize("change", ["drop", "replace"])
def test_a_change_that_arrives_late_leaves_newer_data_alone(cluster, monkeypatch, change):
    cluster.load("raced", {"n": {"x": [1]}})
    call = cluster._connection.call

    def overtaken(method, target, body=None, **options):
        if "if_match=" in target:
            monkeypatch.undo()
            cluster.drop("raced")
            cluster.load("raced", {"n": {"x": [7, 8]}})
        return call(method, target, body, **options)

    monkeypatch.setattr(cluster._connection, "call", overtaken)
    with pytest.raises(accrete.Changed, match="no longer as it was"):
        if change == "drop":
            cluster.drop("raced")
        else:
            cluster.query(counting(3), save_as="raced", replace=True)
    assert sorted(cluster.dataset("raced").rows("n")["x"]) == [7, 8]
    cluster.drop("raced")


def test_analysts_keep_to_their_own_work(cluster, folder, monkeypatch):
    monkeypatch.setenv("ACCRETE_CLUSTER", cluster.status()["url"])
    monkeypatch.setenv("ACCRETE_CERTIFICATE", str(folder / "credentials/cluster.pem"))
    vera, fritz = (
        accrete.connect(token=accrete.command.run("token", name)["token"])
        for name in ("vera", "fritz")
    )
    vera.generate("veras", "path", 10)
    query = vera.submit(ENDLESS)
    with pytest.raises(accrete.Forbidden):
        fritz.attach(query.id).cancel()
    with pytest.raises(accrete.Forbidden):
        fritz.drop("veras")
    assert query.cancel()["state"] == "cancelled"
    with pytest.raises(accrete.Forbidden, match="token"):
        accrete.connect(token="vera.0.forged")


def test_another_clusters_certificate_is_not_trusted(cluster, folder, tmp_path):
    other = ["--data", tmp_path / "data", "--credentials", tmp_path / "other"]
    accrete.command.run("init", "--coordinators", "127.0.0.1:1", *other)
    with pytest.raises(accrete.Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
        accrete.connect(folder, certificate=tmp_path / "other/cluster.pem")
