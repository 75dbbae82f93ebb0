"""The console, driven as a person would drive it. It is here because the client sets the scenes."""

import csv
import os
import signal
import zlib

import pytest
from support import ENDLESS, copying, counting, eventually

import accrete


def test_the_browser_is_not_given_the_link_as_an_argument(browser, cluster, folder, tmp_path):
    opener = tmp_path / "xdg-open"
    opener.write_text('#!/bin/sh\necho "$@" >"$0.new" && mv "$0.new" "$0.arguments"\n')
    opener.chmod(0o755)
    desktop = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "DISPLAY": ":0"}
    accrete.command.run("console", "--cluster", folder, environment=desktop)
    arguments = tmp_path / "xdg-open.arguments"
    eventually(arguments.exists)
    page = arguments.read_text().strip()
    assert "invitation" not in page
    assert os.stat(page).st_mode & 0o077 == 0
    browser.driver.get("file://" + page)
    browser.sees("#health", "2 of 2 nodes up")


def test_the_token_goes_to_no_other_machine_in_plain_text(browser, cluster):
    browser.sign_in(cluster)
    origins = ["http://0.0.0.0:7100", "http://elsewhere:7100", "http://127.0.0.1:7100"]
    script = "return import('/bound-token.js').then((m) => arguments[0].filter(m.isSafeToAsk))"
    assert browser.driver.execute_script(script, origins) == origins[2:]


TAMPERED = """
  const [path, body, place, sound, damaged] = arguments;
  const api = await import("api.js");
  const send = fetch;
  // The page's own polling is held for good, so that the only request left is this one.
  await new Promise((held) => (window.fetch = () => new Promise(held.bind(null, true))));
  let struck = false;
  const strike = (at, text) => {
    if (struck || at !== place || !text?.includes(sound)) return text;
    struck = true;
    return text.replace(sound, damaged);
  };
  // The cipher keeps each byte's place, after 12 of its own. A flipped bit turns a 2 into a 3.
  const flip = (at, bytes, text) => {
    if (struck || at !== place) return bytes;
    struck = true;
    bytes[12 + text.indexOf(sound) + sound.indexOf("2")] ^= 1;
    return bytes;
  };
  window.fetch = async (url, request) => {
    const target = request.headers?.["Accrete-Target"];
    if (!target) return send(url, request);
    const bytes = target.match(/../g).map((pair) => parseInt(pair, 16));
    request.headers["Accrete-Target"] = flip("target", bytes, `/api/v1/${path}`)
      .map((byte) => byte.toString(16).padStart(2, "0"))
      .join("");
    if (body) flip("body", new Uint8Array(request.body), JSON.stringify(body));
    const reply = await send(url, request);
    const text = strike("reply", await reply.text());
    const forged = strike("impostor", text) !== text;
    return forged ? refusalOf(url) : new Response(text, reply);
  };
  // What a node says to a stranger has a right checksum, and no proof.
  const refusalOf = (url) => send(url);
  const answer = await (body ? api.post(path, body) : api.getRows(path)).catch((e) => e.message);
  return struck ? answer : "nothing was tampered with";
"""


def tampered(browser, cluster, path, body, *change):
    """Makes one request with the console's code."""
    browser.sign_in(cluster)
    browser.driver.set_script_timeout(180)
    script = f"return (async () => {{ {TAMPERED} }})()"
    return browser.driver.execute_script(script, path, body, *change)


@pytest.mark.parametrize(
    "change",
    [("target", "run2", "run3"), ("reply", "2000", "3000"), ("impostor", "2000", "")],
    ids=lambda change: change[0],
)
def test_neither_damage_nor_a_forged_refusal_changes_what_is_read(browser, plain, change):
    names = [f"{change[0]}-run{number}" for number in (2, 3)]
    for name, value in zip(names, (2000, 3000)):
        plain.load(name, {"n": [(value,)]})
    page = tampered(browser, plain, f"datasets/{names[0]}/relations/n?from=0", None, *change)
    assert (page["complete"], page["rows"]) == (True, [["2000"]])


def test_a_damaged_program_is_not_run(browser, plain):
    program = {"text": ".decl n(x: number) .output n  n(2).", "name": "ω"}
    submission = {"request_id": "damaged", "program": program}
    query = tampered(browser, plain, "queries", submission, "body", "n(2)", "n(3)")
    assert plain.attach(query["id"]).wait()["n"].tolist() == [(2,)]


def test_a_link_signs_in_once_and_holds_no_token(browser, cluster, folder):
    token = (folder / "credentials/operator.token").read_text().strip()
    link = accrete.command.run("console", "--no-browser", "--cluster", folder)["url"]
    assert token not in link
    browser.driver.get(link)
    browser.sees("#health", "2 of 2 nodes up")
    assert "invitation" not in browser.driver.current_url

    browser.driver.switch_to.new_window("tab")
    browser.driver.get(link)
    browser.sees(".notice", "has been used")
    browser.type("input", "vera.0.forged\n")
    browser.sees(".notice", "token is missing, expired")
    browser.type("input", token + "\n")
    browser.sees(".node", "leader")


def test_from_an_error_in_the_editor_to_an_answer(browser, cluster):
    cluster.load("lanes", {"edge": [(1, 2**63 - 1, 5)]})
    browser.sign_in(cluster)
    browser.click("New query")
    browser.write(".decl a(x: number)\na(x) :- missing(x).")
    browser.sees(".cm-lintRange-error", "missing")
    browser.sees(".verdict", "2:9")

    browser.click("shortest-paths")
    browser.driver.switch_to.alert.accept()
    browser.sees(".verdict", "Reads edge, source; gives distance")
    assert browser.texts(".cm-lintRange-error") == []
    browser.find("option[value=lanes]").click()
    browser.type("[name=facts]", "source(1)")
    browser.click("Explain")
    browser.sees(".listing", "distance")
    browser.click("Run")
    browser.sees(".final td", "9223372036854775807")
    browser.sees(".rule", "distance(y, d + w)")
    assert browser.texts(".partial") == []


def test_what_analysts_write_stays_text(browser, cluster, tmp_path):
    attack = "<img src=x onerror=alert(1)>"
    file = tmp_path / f"{attack}.dl"
    file.write_text(copying("s: symbol") + f'copy("{attack}!") :- given(_).')
    answer = cluster.query(file, facts={"given": attack})
    browser.sign_in(cluster)
    browser.sees("td a", attack)
    browser.go(f"/queries/{answer.id}")
    for place in ("h1", ".rule", ".final td"):
        browser.sees(place, attack)
    browser.click("Edit a copy")
    browser.sees(".cm-content .literal", attack)
    assert browser.texts("main img") == []


def test_a_live_query_while_the_consoles_own_node_dies(browser, doomed):
    link = browser.sign_in(doomed)
    query = doomed.submit(ENDLESS)
    browser.click(f"{query.id} ·")
    browser.sees(".plot.facts .note", "peak")
    browser.sees(".plot.pending .note", "peak")
    # The program has one key, so one node has all the work.
    eventually(lambda: len(browser.texts(".load")) == 4 and len(browser.texts(".straggler")) == 1)

    browser.click("Take a snapshot")
    browser.sees(".partial", "PARTIAL")
    browser.sees(".partial td")
    assert not browser.texts(".final")

    serving = next(node for node in doomed.status()["nodes"] if node["id"] in link)
    os.kill(serving["pid"], signal.SIGKILL)
    browser.sees("#health", "3 of 4 nodes up")
    browser.sees(".recovery", serving["id"])
    browser.sees(".stages .band")

    browser.click("Cancel")
    browser.driver.switch_to.alert.accept()
    browser.sees(".heading .badge", "cancelled")
    eventually(lambda: not browser.texts(".partial"))

    browser.driver.switch_to.new_window("tab")
    browser.sign_in(doomed)
    browser.go(f"/queries/{query.id}")
    browser.sees(".plot.pending .note", "peak")
    assert browser.find(".plot.pending canvas").is_displayed()


IDS = """
.decl halo(n: number, id: number, descendant: number, host: number, name: symbol)
.output halo
halo(n, 9000000000000000000 + n, 9100000000000000000 + n, 9200000000000000000 + n, "a,b") :-
  n = range(0, 45).
"""


def test_the_editor_knows_the_data_set_and_shows_warnings_and_parameters(browser, cluster):
    cluster.load("streets", {"edge": [(1, 2, 5), (2, 3, 50)]})
    browser.sign_in(cluster)
    browser.click("streets")
    browser.sees(".output td", "50")
    browser.click("Query it")
    browser.write(
        ".param least: number = 100\n.decl long(w: number) .output long\n"
        "long(w) :- edge(x, _, w), w > $least."
    )
    browser.sees(".cm-lintRange-warning", "x")
    browser.type("[name=least]", "10")
    browser.click("Run")
    browser.sees(".final td", "50")


def test_a_stale_relation_is_marked(browser, cluster):
    cluster.load("alleys", {"edge": [(1, 2)]})
    cluster.query("?- edge(x, _).", "alleys", save_as="alleys")
    cluster.load("alleys", {"edge": [(2, 3)]}, append=True)
    browser.sign_in(cluster)
    browser.sees(".badge", "stale")
    browser.click("alleys")
    browser.sees(".notice", "answer is stale: edge in data set alleys has gained rows")


def test_an_answer_is_paged_through_and_downloaded(browser, cluster, tmp_path):
    answer = cluster.query(IDS)
    browser.sign_in(cluster)
    browser.download_to(tmp_path)
    browser.go(f"/queries/{answer.id}")
    seen = []
    for position in ("1–20 of 45", "21–40 of 45", "41–45 of 45"):
        browser.sees(".output", position)
        seen += browser.texts(".final td:first-child")
        browser.click("Next")
    assert sorted(map(int, seen)) == list(range(45))

    browser.click("Download")
    eventually((tmp_path / "halo.csv").exists)
    header, *rows = csv.reader((tmp_path / "halo.csv").read_text().splitlines())
    assert header == ["n", "id", "descendant", "host", "name"]
    assert sorted(rows) == sorted([str(value) for value in row] for row in answer["halo"])


def open_dataset(browser, cluster, name, downloads):
    browser.sign_in(cluster)
    browser.download_to(downloads)
    browser.go(f"/datasets/{name}")
    browser.sees(".output span.quiet", "rows")


def test_rows_that_were_loaded_twice_hide_no_others(browser, cluster, tmp_path):
    cluster.load("overlapping", {"n": range(30)})
    cluster.load("overlapping", {"n": range(15, 45)}, append=True)
    open_dataset(browser, cluster, "overlapping", tmp_path)
    browser.click("Download")
    eventually((tmp_path / "n.csv").exists)
    _, *lines = (tmp_path / "n.csv").read_text().splitlines()
    assert sorted(map(int, lines)) == sorted([*range(30), *range(15, 45)])
    browser.sees(".output", "1–20 of 60")


def test_a_relation_that_has_been_replaced_is_not_downloaded_in_part(browser, cluster, tmp_path):
    cluster.query(counting(5), save_as="relinked")
    open_dataset(browser, cluster, "relinked", tmp_path)
    # The page must not hear of the change before the click.
    browser.driver.execute_script(
        """
        const send = fetch;
        const hold = () => new Promise(() => (window.held = true));
        window.fetch = (url, request) => (/relinked$/.test(url) ? hold() : send(url, request));
        """
    )
    eventually(lambda: browser.driver.execute_script("return window.held"))
    cluster.query(counting(9), save_as="relinked", replace=True)
    browser.click("Download")
    eventually(lambda: browser.texts(".output .bad") or (tmp_path / "n.csv").exists())
    assert not (tmp_path / "n.csv").exists()
    browser.sees(".output .bad", "has changed")


@pytest.mark.parametrize(
    "symbols",
    [["#1", "", ' "a",\n'], ["M\udce4ller", "M\udcfcller", "\udcf0\udc9f\U0001f480\ufffdΩ"]],
    ids=["comment", "bytes"],
)
def test_a_download_reads_back(browser, cluster, tmp_path, symbols):
    program, name = copying("s: symbol"), tmp_path.name
    cluster.load(name, {"given": symbols}, schema=program)
    open_dataset(browser, cluster, name, tmp_path)
    browser.click("Download")
    eventually((tmp_path / "given.csv").exists)
    cluster.load_files(name + "-back", program, {"given": tmp_path / "given.csv"}, format="csv")
    assert sorted(cluster.query(program, name + "-back")["copy"]["s"]) == sorted(symbols)


@pytest.mark.parametrize("width", [390, 1280])
def test_no_page_is_too_wide_and_no_id_is_clipped(browser, cluster, width):
    name = f"halos-{width}"
    answer = cluster.query(IDS, save_as=name)
    browser.resize(width)
    browser.sign_in(cluster)
    pages = {
        "/": (".table a", name),
        f"/datasets/{name}": (".output td", "92000000000000000"),
        "/editor": (".library button", ""),
        f"/queries/{answer.id}": (".final td", "92000000000000000"),
    }
    for page, sign in pages.items():
        browser.go(page)
        browser.sees(*sign)
        assert browser.clipped() == [], page


def test_the_console_remembers_how_far_its_cluster_has_got(browser, plain):
    browser.sign_in(plain)
    prefix = "position " + plain.status()["cluster_id"]
    seen = browser.driver.execute_script("return localStorage.getItem(arguments[0])", prefix)
    fields = f"{seen.split('.')[0]}.{'0' * 15}1.{10**12}"
    of_another_history = f"{fields}.{zlib.crc32(fields.encode())}"
    browser.driver.execute_script("localStorage.setItem(...arguments)", prefix, of_another_history)
    ask = "return import('api.js').then((api) => api.get('datasets')).catch((e) => e.message)"
    try:
        eventually(lambda: "has seen decisions" in browser.driver.execute_script(ask))
    finally:
        browser.driver.execute_script("Storage.prototype.setItem = () => {}; localStorage.clear()")
