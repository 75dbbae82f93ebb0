"""The editor keeps each draft, and a query's page and downloads say what they hold."""

import os
import signal
from pathlib import Path
from typing import Any

from support import copying, counting, eventually


def test_back_shows_the_draft_that_each_query_ran(browser: Any, plain: Any) -> None:
    browser.sign_in(plain)
    for number in ("11", "22"):
        browser.click("New query")
        browser.write(f"?- n = {number}.")
        browser.click("Run")
        browser.sees(".final td", number)
    for number in ("22", "11"):
        browser.sees(".final td", number)
        browser.driver.back()
        browser.sees(".cm-content")
        assert browser.texts(".cm-content") == [f"?- n = {number}."]
        browser.driver.back()


def test_run_goes_on_at_another_node_if_its_own_has_frozen(browser: Any, doomed: Any) -> None:
    link = browser.sign_in(doomed)
    browser.click("New query")
    browser.write("?- n = 33.")
    browser.sees(".verdict", "No errors")
    # No long wait ends, so only noticing the freeze can save the request.
    browser.driver.execute_script(
        """
        const timeout = AbortSignal.timeout;
        AbortSignal.timeout = (millis) => timeout(millis < 20_000 ? millis : 1e9);
        """
    )
    pid = next(node["pid"] for node in doomed.status()["nodes"] if node["id"] in link)
    os.kill(pid, signal.SIGSTOP)
    try:
        browser.click("Run")
        browser.sees(".final td", "33")
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_querys_page_says_where_it_saved(browser: Any, plain: Any) -> None:
    query = plain.query(counting(3), save_as="kept")
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.sees(".inputs")
    assert browser.texts(".saved") == ["Its outputs were saved in kept."]


def test_a_copy_names_only_the_outputs_that_it_gives(browser: Any, plain: Any) -> None:
    program = ".decl one(x: number) .decl two(x: number) .output one\none(1). two(2)."
    query = plain.query(program, only=["two"])
    browser.sign_in(plain)
    browser.go(f"/queries/{query.id}")
    browser.click("Edit a copy")
    browser.sees(".verdict", "No errors")
    assert browser.texts(".verdict .good") == ["No errors. Reads nothing; gives two."]


def test_no_formula_is_downloaded_unasked(browser: Any, plain: Any, tmp_path: Path) -> None:
    query = plain.query(copying("s: symbol"), facts={"given": ["=1+1", " @a", "-1.5", "b"]})
    browser.sign_in(plain)
    browser.download_to(tmp_path)
    browser.go(f"/queries/{query.id}")
    browser.click("Download")
    eventually(lambda: browser.texts(".output .warning") or list(tmp_path.iterdir()))
    assert list(tmp_path.iterdir()) == []

    def download(label: str, file: str) -> set[str]:
        browser.click(label)
        eventually((tmp_path / file).exists)
        return set((tmp_path / file).read_text().splitlines()) - {"s", '"-1.5"', '"b"'}

    assert download("For a spreadsheet", "copy.spreadsheet.csv") == {'"\'=1+1"', '"\' @a"'}
    assert download("Unchanged", "copy.csv") == {'"=1+1"', '" @a"'}


def test_a_download_keeps_odd_names_of_columns(browser: Any, plain: Any, tmp_path: Path) -> None:
    names = ["#id", "mass, Msun", 'a "b"', "=1+1", "z"]
    plain.load("odd-names", {"halo": {name: [at] for at, name in enumerate(names)}})
    browser.sign_in(plain)
    browser.download_to(tmp_path)
    browser.go("/datasets/odd-names")
    browser.click("Download")
    eventually(lambda: browser.texts(".output .warning") or list(tmp_path.iterdir()))
    assert list(tmp_path.iterdir()) == []

    browser.click("Unchanged")
    eventually((tmp_path / "halo.csv").exists)
    header = (tmp_path / "halo.csv").read_text().splitlines()[0]
    assert header == '"#id","mass, Msun","a ""b""","=1+1",z'
