"""The console says what is wrong, what it is doing and for whom, and loses no work."""

import os
import signal

import pytest
from support import copying, counting, eventually

import accrete

LEAST = """.param least: number = 0
.decl wanted(x: number) .input wanted
?- wanted(x), x >= $least."""


def test_without_a_quorum_no_node_is_shown_as_up(browser, doomed):
    link = browser.sign_in(doomed)
    browser.sees("#health", "4 of 4 nodes up")
    browser.sees(".node .badge", "up")
    nodes = doomed.status()["nodes"]
    killed = [node for node in nodes if node["coordinator"] and node["id"] not in link][:2]
    for node in killed:
        os.kill(node["pid"], signal.SIGKILL)
    browser.sees("#health", "no quorum")
    missing = {node["id"] for node in killed}
    eventually(lambda: set(browser.texts(".node.missing strong")) == missing)
    eventually(lambda: browser.texts(".node:not(.missing) .badge") == ["unknown", "unknown"])
    for address in missing:
        browser.sees("#trouble", address)


def test_it_says_who_is_signed_in(browser, cluster, folder):
    browser.sign_in(cluster)
    browser.sees("#user", "Signed in as operator")
    token = accrete.command.run("token", "v.rubin", "--cluster", folder)["token"]
    browser.driver.switch_to.new_window("tab")
    browser.driver.get(cluster.console().split("#")[0])
    browser.type("input", token + "\n")
    browser.sees("#user", "Signed in as v.rubin")


def test_a_copy_asks_before_it_replaces_rules_that_never_ran(browser, plain):
    query = plain.query(counting(3))
    browser.sign_in(plain)
    browser.click("New query")
    browser.write("?- mine = 1.")

    def copy():
        browser.go(f"/queries/{query.id}")
        browser.click("Edit a copy")

    copy()
    browser.driver.switch_to.alert.dismiss()
    browser.click("New query")
    browser.sees(".cm-content", "mine")
    copy()
    browser.driver.switch_to.alert.accept()
    browser.sees(".cm-content", "x < 3")

    browser.write("?- mine = 2.")
    browser.click("Run")
    browser.sees(".final td", "2")
    copy()
    browser.sees(".cm-content", "x < 3")


def test_the_editor_reports_what_running_would_refuse_until_it_is_mended(browser, plain):
    def complains(*words):
        for word in words:
            browser.sees(".verdict .bad", word)
        assert "No errors" not in browser.texts(".verdict")[0]
        assert "<parameters>" not in browser.texts("main")[0]

    browser.sign_in(plain)
    browser.click("New query")
    browser.write(LEAST)
    complains("wanted")
    browser.type("[name=facts]", 'wanted("one")')
    complains('In a fact, wanted("one")')
    browser.type("[name=facts]", "wanted(1)")
    browser.sees(".verdict", "No errors")
    browser.type("[name=least]", "many")
    browser.click("Run")
    eventually(lambda: len(browser.texts("main .bad")) == 2)
    complains("In a parameter", "least", "many")
    browser.type("[name=least]", "1")
    browser.sees(".verdict", "No errors")
    assert browser.texts("main .bad") == []


def test_every_ended_query_can_be_listed(browser, plain):
    first, *_ = [plain.query(f"?- x = {n}.") for n in range(30)]
    browser.sign_in(plain)
    eventually(lambda: len(browser.texts(".ended a")) == 25)
    browser.click("Show more")
    eventually(lambda: any(text.startswith(f"{first.id} ·") for text in browser.texts(".ended a")))


def choose(browser, order):
    eventually(browser.find("[name=order]").is_enabled)
    browser.driver.find_element("xpath", f"//option[. = '{order}']").click()


@pytest.mark.parametrize(
    ("kind", "ascending"),
    [
        ("number", [-10, -9, *range(30), 2**63 - 3, 2**63 - 2, 2**63 - 1]),
        ("float", [float("-inf"), -2.5, 0.5, 9.5, 10.5, 1e20, float("inf")]),
        ("symbol", ["B", "a", "b", "\uffe5", "\U0001f480"]),
    ],
    ids=["number", "float", "symbol"],
)
def test_rows_are_sorted_exactly_across_pages(browser, plain, kind, ascending):
    query = plain.query(copying(f"v: {kind}"), facts={"given": ascending})
    shown = [str(value) for value in ascending]
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    choose(browser, "v ↓")
    eventually(lambda: browser.texts(".final td") == shown[::-1][:20])
    choose(browser, "v ↑")
    eventually(lambda: browser.texts(".final td") == shown[:20])
    if shown[20:]:
        browser.click("Next")
        eventually(lambda: browser.texts(".final td") == shown[20:])


WATCH_PROGRESS = """
  const shown = document.querySelector(".progress");
  window.seen = [];
  const changes = { childList: true, characterData: true, subtree: true };
  new MutationObserver(() => seen.push(shown.textContent)).observe(shown, changes);
"""


def test_a_large_answer_shows_its_download_and_is_not_sorted_in_the_tab(browser, plain, tmp_path):
    query = plain.query("?- n = range(0, 200001).")
    browser.sign_in(plain)
    browser.download_to(tmp_path)
    browser.go(f"/queries/{query.id}")
    browser.sees(".final td")
    choose(browser, "n ↓")
    browser.sees(".output .bad", "order by")
    browser.driver.execute_script(WATCH_PROGRESS)
    browser.click("Download")
    eventually((tmp_path / "answer.csv").exists)
    seen = browser.driver.execute_script("return seen")
    assert "65,536 of 200,001 rows read" in seen
    assert seen[-1] == ""


def test_every_stage_is_named_in_full(browser, plain):
    query = plain.query('.pragma "disable-passes" "fuse-strata"\n' + counting(3))
    titles = [stage["title"] for stage in plain.attach(query.id).status()["stages"]]
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.sees(".stage-list code")
    assert browser.texts(".stage-list code") == titles


MANY_NODES = """
  const { tracks } = await import("query/tracks.js");
  const nodes = Array.from({ length: 100 }, (_, n) => `node${n}`);
  const busy = nodes.map((_, n) => (n === 70 ? 1 : 0.1));
  const samples = [1, 2, 3].map((s) => ({ at_seconds: s, facts_per_second: 1, pending: 1, busy }));
  const state = (id) => (id === "node30" ? "down" : "up");
  const cluster = { nodes: nodes.map((id) => ({ id, name: id, threads: 1, state: state(id) })) };
  const timeline = tracks();
  document.body.append(timeline.element);
  const query = { state: "running", seconds: 3, stages: [], recoveries: [] };
  timeline.update(query, { nodes, samples }, cluster);
"""


def test_of_a_hundred_nodes_only_those_in_trouble_are_labelled(browser, plain):
    browser.sign_in(plain)
    browser.driver.execute_script(f"return (async () => {{ {MANY_NODES} }})()")
    labels = browser.texts(".load .label")
    assert len(labels) == 100
    assert [label for label in labels if label] == ["node30", "node70"]
