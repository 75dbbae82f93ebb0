"""Where the machines' time went: in the client, the command and the console."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import running
from support import ENDLESS, eventually

import accrete

SHARES = ["computing", "sending", "disk", "upkeep", "stolen", "waiting"]

# Every node has endless work, and sends rows to all the others.
CHURN = """
.decl top(key: number, max n: number)
.output top
top(k, 0) :- k = range(0, 200000).
top((k * 7 + 1) % 200000, n + 1) :- top(k, n).
"""


@pytest.fixture(scope="module")
def home(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("timed") / "cluster"


@pytest.fixture(scope="module")
def three(home: Path) -> Iterator[Any]:
    with running(home, 3) as started:
        yield started


@contextlib.contextmanager
def churning(cluster: Any, seconds: float, program: str = CHURN) -> Iterator[Any]:
    """A query that has run for so long, and is cancelled afterwards."""
    query = cluster.submit(program)
    try:
        eventually(lambda: sum(each["seconds"] for each in query.status()["stages"]) > seconds)
        yield query
    finally:
        query.cancel()


@contextlib.contextmanager
def slowed_to_a_third(pid: int) -> Iterator[None]:
    done = threading.Event()

    def interrupt() -> None:
        while not done.is_set():
            os.kill(pid, signal.SIGSTOP)
            done.wait(0.08)
            os.kill(pid, signal.SIGCONT)
            done.wait(0.04)

    thread = threading.Thread(target=interrupt)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_every_machine_accounts_for_all_of_the_query(three: Any, home: Path) -> None:
    with churning(three, 2) as query:
        pass
    time = query.time_profile()
    names = sorted(node["name"] for node in three.status()["nodes"])
    assert [machine["node"] for machine in time["machines"]] == names
    assert sum(phase["seconds"] for phase in time["phases"]) == pytest.approx(
        query.status()["seconds"], abs=0.002
    )
    for machine in time["machines"]:
        shares = machine["shares"]
        assert sum(shares[name] for name in SHARES) == pytest.approx(1, abs=0.01)
        assert sum(shares["waiting_for"].values()) == pytest.approx(shares["waiting"], abs=0.01)
        assert shares["computing"] > 0 and shares["sending"] > 0
        assert all(machine["traffic"][name] > 0 for name in ("frames", "rows_per_vector"))

    alone = accrete.command.run("profile", query.id, "--node", names[1], "--cluster", home)
    assert [machine["node"] for machine in alone["time"]["machines"]] == [names[1]]
    with pytest.raises(accrete.AccreteError, match="unknown node 'nowhere:1'"):
        query.time_profile("nowhere:1")


def test_the_console_draws_a_row_for_each_machine(browser: Any, three: Any) -> None:
    browser.sign_in(three)
    with churning(three, 1) as query:
        browser.go(f"#/queries/{query.id}")
        browser.sees(".time .label", "3 machines")
    browser.sees(".heading .badge", "cancelled")
    for node in three.status()["nodes"]:
        browser.sees(".time .rows .label", node["name"])
    browser.sees(".time td", "top")
    assert computing_rows(browser, 3) == [0, 1, 2]
    for width in (1280, 400):
        browser.resize(width)
        eventually(lambda: browser.clipped() == [])


THOUSAND = """
  const zeros = (names) => Object.fromEntries(names.split(" ").map((name) => [name, 0]));
  const shares = { ...zeros("computing sending disk upkeep stolen waiting"), waiting_for: {} };
  const traffic = zeros("frames sent_bytes relayed_bytes checkpoint_bytes written_bytes");
  const finished = zeros("half_seconds most_seconds last_seconds");
  const all = { title: "all", seconds: 1, finished, shares, traffic, stragglers: [] };
  const stragglers = [{ node: "n700", why: "a reason" }];
  const phases = [{ ...all, title: "<b>copying</b>", at_seconds: 0, slices: 96, stragglers }];
  const [busy, idle] = [[100, 0, 0, 0, 0, 0], [0, 0, 0, 0, 0, 100]];
  const machines = Array.from({ length: 1000 }, (_, i) => ({
    node: `n${i}`, shares, traffic, slices: Array(96).fill(i === 700 ? busy : idle),
  }));
  const time = { phases, all, machines, unrecorded: [], shared: 0 };
  return import("query/machines.js").then(async ({ machinesCard }) => {
    const card = machinesCard(async () => time);
    document.querySelector("main").replaceChildren(card.element);
    await card.refresh(true);
  });
"""


def test_among_a_thousand_machines_only_the_straggler_is_labelled(browser: Any, three: Any) -> None:
    browser.sign_in(three)
    browser.driver.execute_script(THOUSAND)
    assert browser.texts(".time .rows:first-child .label") == ["n700"]
    assert "in <b>copying</b>" in browser.texts(".held-up")[0]
    assert computing_rows(browser, 1000) == [700]


def computing_rows(browser: Any, rows: int) -> list[int]:
    """The rows of the drawing that have the colour of computing."""
    script = """
      const canvas = document.querySelector(".time canvas");
      const pen = canvas.getContext("2d");
      const height = canvas.height / arguments[0];
      return [...Array(arguments[0]).keys()].filter((row) => {
        const { data } = pen.getImageData(0, row * height, canvas.width, height);
        return data.some((_, i) => i % 4 === 0 && data[i] < 100 && data[i + 2] > 190);
      });
    """
    return browser.driver.execute_script(script, rows)


def test_a_lost_machine_is_listed_and_the_rest_still_answer(doomed: Any) -> None:
    with churning(doomed, 1, ENDLESS) as query:
        pass
    lost = next(node for node in doomed.status()["nodes"] if not node["coordinator"])
    os.kill(lost["pid"], signal.SIGKILL)
    time = query.time_profile()
    assert (len(time["machines"]), time["unrecorded"]) == (3, [lost["name"]])


def test_a_machine_that_is_slowed_to_a_third_shows_its_time_as_stolen(doomed: Any) -> None:
    slow = next(node for node in doomed.status()["nodes"] if not node["coordinator"])
    with slowed_to_a_third(slow["pid"]), churning(doomed, 4) as query:
        pass
    time = query.time_profile()
    shares = next(each["shares"] for each in time["machines"] if each["node"] == slow["name"])
    # Its worker is stopped for twice as long as it runs, however busy this machine is.
    assert shares["stolen"] > shares["computing"] > 0
