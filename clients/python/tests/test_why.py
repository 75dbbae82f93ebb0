"""Asking why, from Python, the command and the console."""

import json
import os
import random
import signal
import subprocess

import pytest

import accrete
from accrete.why import explain

ANCESTORS = """
.decl parent, ancestor(child: number, elder: number)
.input parent
.output ancestor
ancestor(x, y) :- start(x), parent(x, y).
ancestor(x, z) :- ancestor(x, y), parent(y, z).
.decl start(child: number)
.input start
"""
STAGED = '.pragma "disable-passes" "fuse-strata"\n' + ANCESTORS


def family(cluster, name, generations, program=ANCESTORS):
    cluster.load(name, {"parent": [(n, n + 1) for n in range(generations)]})
    return cluster.query(program, name, facts={"start": [0]})


def assert_is_the_chain(steps, generations):
    """There is only one derivation, so every step is known."""
    expected = {"start(0)": [], "ancestor(0, 1)": ["start(0)", "parent(0, 1)"]}
    for n in range(generations):
        expected[f"parent({n}, {n + 1})"] = []
        expected.setdefault(f"ancestor(0, {n + 1})", [f"ancestor(0, {n})", f"parent({n}, {n + 1})"])
    assert {step.fact: [steps[at].fact for at in step.because] for step in steps} == expected
    assert all(at < own for own, step in enumerate(steps) for at in step.because)
    assert all((step.rule is None) == (not step.because) for step in steps)
    assert steps[-1].fact == f"ancestor(0, {generations})"


def test_a_long_chain_is_whole_in_steps_and_folded_in_text(plain):
    answer = family(plain, "long", 900)
    found = answer.why("ancestor(0, 900)")
    assert found
    assert_is_the_chain(found.steps, 900)
    assert "888 by ancestor(x, z) :- ancestor(x, y), parent(y, z)." in str(found)
    assert "\nancestor(0, 450)\n" in str(answer.why("ancestor(0, 900).", unfolded=True))


def test_a_missing_row_has_an_obstacle_for_each_rule(plain):
    found = plain.attach(family(plain, "short", 3).id).why("ancestor(0, 7)")
    assert not found
    assert [(each.holds, each.fails) for each in found.obstacles] == [
        (["start(0)"], "parent(0, 7)"),
        (["ancestor(0, 1)"], "parent(1, 7)"),
    ]


def test_the_command_exits_with_1_for_a_missing_row_and_2_for_a_bad_one(cluster, folder):
    answer = family(cluster, "asked", 2)

    def why(fact):
        command = [os.environ["ACCRETE_COMMAND"], "why", answer.id, fact, "--json"]
        ended = subprocess.run([*command, "--cluster", folder], capture_output=True, text=True)
        return ended.returncode, json.loads(ended.stdout)

    code, found = why("ancestor(0, 2)")
    assert code == 0
    assert_is_the_chain([accrete.why.Step(**step) for step in found["steps"]], 2)
    code, found = why("ancestor(1, 2)")
    assert (code, found["obstacles"][0]["reason"]) == (1, "there is no start(1)")
    assert why("ancestor(1)")[0] == why("ancestor(x, 1)")[0] == why("cousin(1, 2)")[0] == 2


def test_changed_data_is_refused_but_a_tag_is_not(plain):
    answer = family(plain, "growing", 2)
    plain.tag("growing", "then")
    tagged = plain.query(ANCESTORS, "growing@then", facts={"start": [0]})
    plain.load("growing", {"parent": [(0, 9)]}, append=True)
    with pytest.raises(accrete.AccreteError, match="parent in data set growing has changed"):
        answer.why("ancestor(0, 9)")
    assert not tagged.why("ancestor(0, 9)")
    assert_is_the_chain(tagged.why("ancestor(0, 2)").steps, 2)


def test_facts_take_the_place_of_stored_rows_as_they_did_in_the_query(plain):
    plain.load("shadowed", {"parent": [(0, 1)], "start": [0]})
    with pytest.warns(accrete.ProgramWarning):
        none = plain.query(ANCESTORS, "shadowed", facts={"start": []})
    assert none.why("ancestor(0, 1)").obstacles[0].fails == "start(0)"
    many = plain.query(ANCESTORS, "shadowed", facts={"start": range(5000)})
    with pytest.raises(accrete.AccreteError, match="has not kept the rows of start"):
        many.why("ancestor(0, 1)")
    assert many.why("parent(0, 1)").text == "parent(0, 1) is an input row.\n"


def test_only_what_a_complete_query_computed_is_explained(plain):
    with pytest.warns(accrete.ProgramWarning, match="idle"):
        answer = family(plain, "unused", 1, ANCESTORS + ".decl idle(x: number) idle(1).")
    with pytest.raises(accrete.AccreteError, match="did not compute idle"):
        answer.why("idle(1)")
    failed = plain.submit("?- x = range(0, 2), y = 1 / x.")
    with pytest.raises(accrete.QueryFailed):
        failed.wait()
    with pytest.raises(accrete.AccreteError, match="is not complete"):
        failed.why("answer(1, 1)")


def test_a_derivation_too_large_for_the_node_follows_one_match_of_each_count(plain):
    program = """
    .decl n(group: number, count member: number)
    n(g, m) :- g = range(0, 500), m = range(0, 900).
    ?- total = sum members : n(_, members).
    """
    steps = plain.query(program).why("answer(450000)").steps
    assert [step.omitted for step in steps] == [899, 499]


def test_matches_that_every_step_cites_do_not_fill_the_node(plain):
    program = ".decl n(x: number) .output n\nn(0). n(x + 1) :- n(x), x < 3 * count : seed(_)."
    steps = plain.query(program, facts={"seed": range(1000)}).why("n(3000)").steps
    assert [step.omitted for step in steps if step.rule] == [999] * 3000


def test_one_request_id_does_not_mix_up_two_queries(plain, monkeypatch):
    with_one, without = (plain.query("?- n(x).", facts={"n": {"x": [x]}}) for x in (1, 2))
    monkeypatch.setattr(accrete.why.uuid, "uuid4", lambda: "the same")
    assert with_one.why("answer(1)")
    assert not without.why("answer(1)")


def test_the_question_goes_on_when_the_leader_dies(doomed):
    answer = family(doomed, "line", 300, STAGED)
    leaders = [node["pid"] for node in doomed.status()["nodes"] if node["leader"]]

    def wait(query):
        while leaders:
            os.kill(leaders.pop(), signal.SIGKILL)
        doomed.attach(query).wait(explain_empty=False)

    found = explain(answer._connection, answer.id, "ancestor(0, 300)", False, wait)
    assert not leaders
    assert_is_the_chain(found.steps, 300)


def test_the_console_explains_a_clicked_row_and_a_missing_one(browser, plain):
    name = '<img src=x> "a\\b"'
    program = ".decl name(s: symbol) .input name\n?- name(s), strlen(s) > 3."
    answer = plain.query(program, facts={"name": [name, "ab"]})
    browser.sign_in(plain)
    browser.go(f"/queries/{answer.id}")
    browser.find(".final td").click()
    browser.click("Why?")
    browser.sees(".why pre", f"name({json.dumps(name)})  (input)")
    assert browser.texts("main img") == []
    browser.type("[name=fact]", 'answer("ab")\n')
    browser.sees(".why pre", 'strlen("ab") > 3 is false')
    browser.type("[name=fact]", "answer(\n")
    browser.sees(".why .bad", "error")


def test_a_weight_that_the_query_did_not_keep_is_not_cited(cluster, folder, tmp_path):
    def run(*arguments):
        command = [os.environ["ACCRETE_COMMAND"], *arguments, "--cluster", folder]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    def submitted(*arguments):
        return json.loads(run("query", "--json", *arguments).stdout)["id"]

    (tmp_path / "edge.facts").write_text("1\t2\t5\n2\t3\t0.5\n")
    for more in ([], ["--read", "default=7"]):
        query = submitted("components", "-F", tmp_path, *more)
        assert "edge(1, 2, _)  (input)" in run("why", query, "component(3, 1)").stdout
        asked = run("why", query, "edge(1, 2, 5)")
        assert (asked.returncode, "did not keep" in asked.stderr) == (2, True)
    far = """.decl edge(a: number, b: number, w: number) .input edge(default=1)
    .decl far(a: number) .output far far(x) :- edge(x, y, _), y > 2."""
    assert "edge(1, 2, _)" in run("why", submitted("-e", far, "-F", tmp_path), "far(1)").stdout
    (tmp_path / "edge.facts").write_text("1\t2\t5\n")
    query = submitted("components", "-F", tmp_path)
    assert "edge(1, 2, 5)  (input)" in run("why", query, "component(2, 1)").stdout
    assert run("why", query, "edge(1, 2, 5)").returncode == 0


def test_weights_that_no_rule_reads_do_not_make_a_query_too_large(cluster, folder, tmp_path):
    bits = random.Random(1).getrandbits
    rows = "".join(f"{bits(62)}\t{bits(62)}\t{bits(62)}\n" for _ in range(380_000))
    (tmp_path / "edge.facts").write_text(rows + "-1\t7\t5\n")
    program = """.decl edge(a: number, b: number, w: number) .input edge(default=1)
    .decl next(b: number) .output next next(b) :- edge(-1, b, _)."""
    command = [os.environ["ACCRETE_COMMAND"], "query", "-e", program, "-F", tmp_path, "-D", "-"]
    ended = subprocess.run(
        [*command, "--cluster", folder], capture_output=True, text=True, timeout=300
    )
    assert ended.stdout == "7\n", ended.stderr
