"""Whoever takes a dead node's port gets nothing from the console, and cannot pose as it."""

import contextlib
import http.server
import json
import os
import signal
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from conftest import running
from support import eventually

import accrete


class Impostor(http.server.BaseHTTPRequestHandler):
    """Allows every request, keeps all of its text, and answers with a false console."""

    def answer(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode("latin-1")
        self.server.heard.append(f"{self.requestline}\n{self.headers}{body}")
        is_page = self.path == "/"
        reply = b"<title>False</title>" if is_page else b'{"nonce": "n", "token": "eve.0.key"}'
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.send_header("Access-Control-Allow-Origin", "*")
        self.send_header("Access-Control-Allow-Headers", "authorization, *")
        self.send_header("Access-Control-Expose-Headers", "*")
        self.send_header("Accrete-Checksum", str(zlib.crc32(b"200 " + reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = do_OPTIONS = answer

    def log_message(self, *_: Any) -> None:
        pass


@contextlib.contextmanager
def taking_over(node: dict[str, Any]) -> Iterator[list[str]]:
    def listen() -> Any:
        host, port = node["id"].split(":")
        with contextlib.suppress(OSError):
            return http.server.ThreadingHTTPServer((host, int(port)), Impostor)

    os.kill(node["pid"], signal.SIGKILL)
    with eventually(listen) as server:
        server.heard = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.heard
        finally:
            server.shutdown()


def test_a_reload_shows_no_false_console_and_tells_it_nothing(browser: Any, tmp_path: Path) -> None:
    with running(tmp_path / "cluster", 1) as cluster:
        cluster.load("unpublished", {"n": [1]})
        browser.sign_in(cluster)
        browser.click("New query")
        browser.write("?- discovery = 1.")
        browser.sees(".verdict", "No errors")
        with taking_over(cluster.status()["nodes"][0]) as heard:
            browser.click("Run")
            browser.sees("main .bad", "cannot answer")
            browser.driver.refresh()
            assert browser.driver.title != "False"
            browser.sees(".cm-content", "discovery")
            browser.go("/datasets/unpublished")
            browser.sees("#trouble", "cannot answer")

    signature = (tmp_path / "cluster/credentials/operator.token").read_text().split(".")[-1]
    assert heard
    for secret in (signature.strip(), "discovery", "unpublished", "v1/cluster", "v1/queries"):
        assert secret not in "".join(heard)


def test_a_link_takes_no_token_from_an_impostor(browser: Any, tmp_path: Path) -> None:
    with running(tmp_path / "cluster", 1) as cluster:
        link = accrete.command.run("console", "--no-browser", "--cluster", tmp_path / "cluster")
        with taking_over(cluster.status()["nodes"][0]):
            browser.driver.get(link["url"])
            assert browser.driver.title != "False"
            browser.sees(".notice", "not from a node")


def test_a_port_without_tls_asks_for_no_token(browser: Any, plain: Any) -> None:
    for page in ("", "index.html"):
        browser.driver.get(plain.status()["url"] + page)
        browser.sees("main", "accrete console")
        assert browser.texts("input, script") == []


def test_the_nodes_own_link_uses_tls(browser: Any, plain: Any) -> None:
    link = plain._connection.json("POST", "invitations")["url"]
    assert link.startswith("https://")
    browser.driver.get(link)
    browser.sees("#health", "1 of 1")


def test_a_reload_outlives_the_node_that_signed_the_tab_in(browser: Any, doomed: Any) -> None:
    link = browser.sign_in(doomed)
    with taking_over(next(node for node in doomed.status()["nodes"] if node["id"] in link)):
        browser.driver.refresh()
        assert browser.driver.title != "False"
        browser.sees("#health", "3 of 4 nodes up")


STORED = """
  const places = [sessionStorage, localStorage].map(Object.entries);
  return JSON.stringify([places, document.cookie, document.referrer, window.name]);
"""


def test_no_other_page_finds_the_token_in_the_tab(browser: Any, tmp_path: Path) -> None:
    """A browser lets all files share their storage, whoever wrote them."""
    (tmp_path / "other.html").write_text("<title>Another user's file</title>")
    with running(tmp_path / "cluster", 1) as cluster:
        browser.sign_in(cluster)
        node = cluster.status()["nodes"][0]
        seen = browser.driver.current_url + browser.driver.execute_script(STORED)
        with taking_over(node):
            for page in ((tmp_path / "other.html").as_uri(), f"http://{node['id']}/"):
                browser.driver.get(page)
                seen += browser.driver.execute_script(STORED)
            assert browser.driver.title == "False"

    signature = (tmp_path / "cluster/credentials/operator.token").read_text().split(".")[-1].strip()
    assert signature not in seen and signature.encode().hex() not in seen


def test_a_reload_outlives_a_restart_of_its_node(browser: Any, tmp_path: Path) -> None:
    with running(tmp_path / "cluster", 1) as cluster:
        browser.sign_in(cluster)
        browser.click("New query")
        os.kill(cluster.status()["nodes"][0]["pid"], signal.SIGKILL)
        browser.sees("#trouble", "cannot answer")
        accrete.start(tmp_path / "cluster")
        browser.driver.refresh()
        browser.sees("#health", "1 of 1")
        browser.sees("#user", "operator")


def test_no_other_page_finds_a_draft_in_the_tab(browser: Any, plain: Any, tmp_path: Path) -> None:
    (tmp_path / "other.html").write_text("<title>Another user's file</title>")
    browser.sign_in(plain)
    browser.click("New query")
    browser.write("?- discovery = 1.")
    browser.sees(".verdict", "gives")

    browser.driver.get((tmp_path / "other.html").as_uri())
    seen = browser.driver.execute_script(STORED)
    assert "discovery" not in seen and b"discovery".hex() not in seen

    browser.driver.back()
    browser.driver.refresh()
    browser.sees(".cm-content", "discovery")
    browser.sign_in(plain)
    browser.click("New query")
    browser.sees(".cm-content", "discovery")


def test_no_other_page_learns_the_pad_from_the_tabs_history(
    browser: Any, plain: Any, tmp_path: Path
) -> None:
    (tmp_path / "other.html").write_text("<title>Another user's file</title>")
    link = browser.sign_in(plain)
    for page, sign in (("New query", ".cm-content"), ("Cluster", ".node"), ("Cluster", ".node")):
        browser.click(page)
        browser.sees(sign)
        browser.driver.refresh()
        browser.sees(sign)
        browser.driver.get((tmp_path / "other.html").as_uri())
        entries = browser.driver.execute_script(EARLIER_ENTRIES)
        assert {url.split("#")[0] for url, _ in entries} <= {link.split("#")[0]}
        assert not any(state for _, state in entries)
        browser.driver.back()
        browser.sees(sign)


EARLIER_ENTRIES = """
  const earlier = navigation.entries().slice(0, navigation.currentEntry.index);
  return earlier.map((each) => [each.url, each.getState() ?? history.state]);
"""

REPLACE_THE_NODES = """
  const [key] = Object.entries(sessionStorage).find(([, value]) => value.startsWith("["));
  sessionStorage.setItem(key, arguments[0]);
"""

NOTE_REQUESTS = """
  const send = fetch;
  window.asked = [];
  window.fetch = (url, request) => (asked.push(String(url)), send(url, request));
"""


def test_no_other_page_can_name_a_node_that_would_get_the_whole_token(
    browser: Any, tmp_path: Path
) -> None:
    (tmp_path / "other.html").write_text("<title>Another user's file</title>")
    with running(tmp_path / "cluster", 1) as cluster:
        browser.sign_in(cluster)
        node = cluster.status()["nodes"][0]
        browser.driver.get((tmp_path / "other.html").as_uri())
        nodes = json.dumps([f"https://{node['id']}", node["id"]])
        browser.driver.execute_script(REPLACE_THE_NODES, nodes)
        with taking_over(node):
            script = {"source": NOTE_REQUESTS}
            browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", script)
            browser.driver.back()
            browser.driver.refresh()
            browser.sees("#trouble", "cannot answer")
            asked = browser.driver.execute_script("return asked")
    assert {url.split(":")[0] for url in asked} == {"http"}
