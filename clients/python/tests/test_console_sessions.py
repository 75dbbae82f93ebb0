"""A tab shows one analyst's work to no other, and says what was really saved, sorted and asked."""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest
from support import copying, counting, eventually

import accrete

STORED = """
  const places = [sessionStorage, localStorage].map(Object.entries);
  return indexedDB.databases().then((all) => JSON.stringify([places, all, document.cookie]));
"""


def token_for(analyst: str, cluster: Any) -> str:
    return str(accrete.command.run("token", analyst, "--cluster", folder_of(cluster))["token"])


def folder_of(cluster: Any) -> Path:
    return Path(cluster._place.folder)


def paste(browser: Any, token: str, analyst: str) -> None:
    browser.type("[type=password]", token + "\n")
    browser.sees("#user", f"Signed in as {analyst}")


def draft(browser: Any, text: str) -> None:
    browser.click("New query")
    browser.write(text)
    browser.sees(".verdict", "gives answer")


def sign_out(browser: Any) -> None:
    browser.click("Sign out")
    browser.sees("main", "paste your token")


@pytest.fixture(params=["cluster", "plain"], ids=["served", "file"])
def either(request: Any) -> Any:
    """With TLS a node serves the page. Without it the page is a file."""
    return request.getfixturevalue(request.param)


def test_a_draft_outlasts_its_token_but_not_its_analyst(browser: Any, either: Any) -> None:
    def revoke(token: str) -> None:
        accrete.command.run("revoke", "--token", token, "--cluster", folder_of(either))
        browser.sees("main", "paste your token")

    browser.sign_in(either)
    sign_out(browser)
    first, second = token_for("ann", either), token_for("ann", either)
    paste(browser, first, "ann")
    draft(browser, "?- discovery = 1.")
    revoke(first)
    browser.type("[type=password]", "ann.0.forged\n")
    eventually(lambda: not browser.find("[type=password]").get_attribute("value"))
    assert browser.texts(".cm-content") == []
    paste(browser, second, "ann")
    browser.sees(".cm-content", "discovery")

    revoke(second)
    paste(browser, token_for("bob", either), "bob")
    for _ in range(2):
        browser.sees(".cm-content", "Write rules here")
        assert "discovery" not in browser.driver.execute_script(STORED)
        browser.driver.refresh()


def test_another_analysts_link_leaves_nothing_to_go_back_to(browser: Any, either: Any) -> None:
    browser.sign_in(either)
    draft(browser, "?- discovery = 1.")
    browser.driver.get(link_for("cy", either))
    browser.sees("#user", "Signed in as cy")
    browser.driver.back()
    eventually(lambda: browser.driver.current_url.endswith("#/editor"))
    eventually(
        lambda: any("rules here" in each for each in browser.texts(".cm-content"))
        or browser.texts("[type=password]")
    )
    assert "discovery" not in "".join(browser.texts(".cm-content"))
    assert "operator" not in "".join(browser.texts("#user"))


def link_for(analyst: str, cluster: Any) -> str:
    return str(accrete.connect(folder_of(cluster), token=token_for(analyst, cluster)).console())


def test_a_used_link_says_so_in_a_tab_that_is_signed_in(browser: Any, cluster: Any) -> None:
    used = link_for("dee", cluster)
    browser.driver.get(used)
    browser.sees("#user", "dee")
    browser.driver.switch_to.new_window("tab")
    browser.sign_in(cluster)

    browser.driver.get(used)
    browser.sees("main .bad", "has been used")
    browser.sees("main", "still signed in as operator")
    browser.click("Go on as operator")
    browser.sees(".node", "leader")


def test_signing_out_leaves_no_token_and_no_draft(browser: Any, either: Any) -> None:
    token = (folder_of(either) / "credentials/operator.token").read_text().strip()
    link = browser.sign_in(either)
    draft(browser, "?- discovery = 1.")
    lasting = browser.driver.execute_script("return JSON.stringify(localStorage) + document.cookie")
    stored = browser.driver.execute_script(STORED)
    secrets = (token.split(".")[-1], token.encode().hex())
    assert not any(secret in (stored if link.startswith("file") else lasting) for secret in secrets)

    browser.click("Sign out")
    browser.driver.switch_to.alert.dismiss()
    browser.sees(".cm-content", "discovery")
    browser.click("Sign out")
    browser.driver.switch_to.alert.accept()
    for leave in (browser.driver.refresh, browser.driver.back, browser.driver.forward):
        browser.sees("main", "paste your token")
        assert browser.texts("#user, #health") == ["", ""]
        stored = browser.driver.execute_script(STORED)
        assert not any(each in stored for each in ("token of", "private ", *secrets))
        leave()


def test_a_reload_keeps_token_and_draft_after_its_node_restarts(browser: Any, doomed: Any) -> None:
    link = browser.sign_in(doomed)
    draft(browser, "?- discovery = 1.")
    folder = folder_of(doomed)
    os.kill(next(n["pid"] for n in doomed.status()["nodes"] if n["id"] in link), signal.SIGKILL)
    browser.sees("#health", "3 of 4 nodes up")
    accrete.start(folder)
    browser.driver.refresh()
    browser.sees("#health", "4 of 4 nodes up")
    browser.sees(".cm-content", "discovery")
    browser.click("Run")
    browser.sees(".final td", "1")


FIRST = ".decl first(x: number) .output first\nfirst(x) :- seed(x)."

#: It ends at once until the seed 1 comes, and then never.
SECOND = """
.decl second(key: number, max n: number) .output second
second(x, 0) :- first(x).
second(1, n + 1) :- second(1, n).
"""


def test_a_refresh_that_was_cancelled_saved_nothing(browser: Any, plain: Any) -> None:
    def refresh_with(seed: int, queries: int) -> list[str]:
        plain.load("steps", {"seed": {"x": [seed]}}, append=True)
        begun = plain._connection.json(
            "POST", f"datasets/steps/refresh?request_id={time.time_ns()}"
        )

        def ids() -> list[str]:
            status = plain._connection.json("GET", f"refreshes/{begun['id']}")
            return [query["id"] for query in status["queries"]]

        eventually(lambda: len(ids()) == queries)
        return ids()

    plain.load("steps", {"seed": {"x": [5]}})
    for program in (FIRST, SECOND):
        plain.query(program, "steps", save_as="steps")
    browser.sign_in(plain)
    first, _ = refresh_with(6, 2)
    browser.go(f"/queries/{first}")
    browser.sees(".saved", "Its outputs were saved in steps.")

    first, second = refresh_with(1, 2)
    browser.go(f"/queries/{first}")
    browser.sees(".saved", "will be saved in steps if the rest of its refresh completes")
    plain.attach(second).cancel()
    browser.sees(".saved", "were not saved in steps, because its refresh did not complete")


def open_rows(browser: Any, cluster: Any, rows: list[str], downloads: Path) -> None:
    query = cluster.query(copying("s: symbol"), facts={"given": rows})
    browser.sign_in(cluster)
    browser.download_to(downloads)
    browser.go(f"/queries/{query.id}")
    browser.sees(".final td")


def downloaded(file: Path) -> list[str]:
    eventually(file.exists)
    return [line.strip('"') for line in file.read_text().splitlines()[1:]]


def test_unchanged_rows_have_the_order_that_is_shown(
    browser: Any, plain: Any, tmp_path: Path
) -> None:
    rows = [f"={number}+1" for number in range(10, 25)]
    open_rows(browser, plain, rows, tmp_path)
    browser.find("[name=order] option:nth-child(2)").click()
    eventually(lambda: browser.texts(".final td") == rows)
    browser.click("Download")
    browser.sees(".output .warning", "formulas")
    browser.find("[name=order] option:last-child").click()
    eventually(lambda: browser.texts(".final td") == rows[::-1])
    browser.click("Unchanged")
    assert downloaded(tmp_path / "copy.csv") == rows[::-1]


#: The first request for all 30 rows waits for `release()`, and then fails if `fails` is set.
HOLD_ONE_READ = """
  const send = fetch;
  const released = new Promise((resolve) => (window.release = resolve));
  window.fetch = async (url, request) => {
    if (!String(url).includes("limit=30") || window.held) return send(url, request);
    window.held = true;
    await released;
    return send(window.fails ? String(url).replace("outputs/copy", "outputs/gone") : url, request);
  };
"""

THIRTY = [f"s{number}" for number in range(10, 40)]


def test_so_have_rows_that_were_sorted_during_a_download(
    browser: Any, cluster: Any, tmp_path: Path
) -> None:
    open_rows(browser, cluster, THIRTY, tmp_path)
    descends = browser.texts(".final td") == THIRTY[::-1][:20]
    choice, expected = (2, THIRTY) if descends else (3, THIRTY[::-1])
    browser.driver.execute_script(HOLD_ONE_READ)
    browser.click("Download")
    eventually(lambda: browser.driver.execute_script("return window.held"))
    browser.find(f"[name=order] option:nth-child({choice})").click()
    eventually(lambda: browser.texts(".final td") == expected[:20])
    browser.driver.execute_script("release()")
    assert downloaded(tmp_path / "copy.csv") == expected


def test_a_sort_that_fails_is_not_shown_as_chosen(
    browser: Any, cluster: Any, tmp_path: Path
) -> None:
    open_rows(browser, cluster, THIRTY, tmp_path)
    before = browser.texts(".final td")
    browser.driver.execute_script(HOLD_ONE_READ + "window.fails = true; release();")
    browser.find("[name=order] option:last-child").click()
    browser.sees(".output .bad", "gone")
    assert browser.texts("[name=order] :checked") == ["Sort by…"]
    assert browser.texts(".final td") == before


def test_a_copy_has_the_same_limits(browser: Any, plain: Any) -> None:
    def run() -> list[str]:
        browser.click("Run")
        browser.sees(".final td")
        browser.sees(".inputs")
        return list(browser.texts(".inputs .limit"))

    query = plain.query(counting(3), time_limit=90.5, quota=(64 << 20) + 1)
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.click("Edit a copy")
    browser.sees(".verdict", "No errors")
    browser.driver.refresh()
    assert run()[0] == "90.5 s"
    copy = browser.driver.current_url.split("/")[-1]
    given = plain._connection.json("GET", f"queries/{copy}/submission")
    assert copy != str(query.id)
    assert (given["time_limit_seconds"], given["memory_limit_bytes"]) == (90.5, (64 << 20) + 1)

    browser.click("Edit a copy")
    browser.type("[name=time_limit_seconds]", "2 minutes")
    browser.sees(".verdict .bad", "write a number")
    browser.type("[name=time_limit_seconds]", "120")
    browser.type("[name=memory_limit_bytes]", " ")
    assert run() == ["120 s"]
