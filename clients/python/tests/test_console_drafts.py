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


HOLD_A_DOWNLOAD = """
  const send = fetch;
  const released = new Promise((resolve) => (window.release = resolve));
  window.fetch = async (url, request) => {
    if (String(url).includes("limit=30")) await ((window.held = true), released);
    return send(url, request);
  };
"""


def test_a_download_that_an_append_ends_says_so(browser: Any, cluster: Any, tmp_path: Path) -> None:
    cluster.load("growing", {"n": range(30)})
    browser.sign_in(cluster)
    browser.download_to(tmp_path)
    browser.go("/datasets/growing")
    browser.sees(".output", "of 30 rows")
    browser.driver.execute_script(HOLD_A_DOWNLOAD)
    browser.click("Download")
    eventually(lambda: browser.driver.execute_script("return window.held"))
    cluster.load("growing", {"n": [30]}, append=True)
    browser.sees(".output", "of 31 rows")
    browser.driver.execute_script("release()")
    browser.sees(".output .bad", "not downloaded")

    cluster.load("growing", {"n": [31]}, append=True)
    browser.sees(".output", "of 32 rows")
    assert browser.texts(".output .bad") and list(tmp_path.iterdir()) == []
    browser.click("Download")
    eventually((tmp_path / "n.csv").exists)
    assert len((tmp_path / "n.csv").read_text().splitlines()) == 1 + 32
    assert browser.texts(".output .bad") == []


def test_drafts_that_fill_the_tabs_storage_displace_the_oldest(browser: Any, plain: Any) -> None:
    browser.sign_in(plain)
    for visit in range(6):
        browser.click("New query")
        paste = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
        browser.driver.execute_script(
            paste, browser.find("[name=facts]"), f"é({visit})".ljust(2**20)
        )
        browser.sees(".verdict *")
        browser.click("Cluster")
        browser.sees(".node")
    browser.driver.refresh()
    for visit in (5, 4):
        browser.sees(".node")
        browser.driver.back()
        assert browser.find("[name=facts]").get_attribute("value").strip() == f"é({visit})"
        browser.driver.back()


def test_no_former_rows_are_offered_beneath_new_ones(browser: Any, plain: Any) -> None:
    plain.load("replaced", {"r": {"s": ["=1+1"]}})
    browser.sign_in(plain)
    browser.go("/datasets/replaced")
    browser.click("Download")
    browser.sees(".output .warning", "Unchanged")
    plain.load("replaced", {"r": {"s": ["new"]}}, replace=True)
    browser.sees(".output td", "new")
    assert browser.texts(".output .warning") == []
    browser.sees(".output .bad", "has changed")


def test_a_served_page_keeps_its_draft_though_it_cannot_encrypt(browser: Any, cluster: Any) -> None:
    """A browser gives no cryptography to a page at an http:// address off loopback."""
    script = {"source": "delete Crypto.prototype.subtle"}
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", script)
    browser.sign_in(cluster)
    browser.click("New query")
    browser.write("?- kept = 1.")
    browser.sees(".verdict", "gives")
    browser.driver.refresh()
    browser.sees(".cm-content")
    assert browser.texts(".cm-content") == ["?- kept = 1."]
