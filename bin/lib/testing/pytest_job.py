"""A pytest plugin that does for Python what TestJob and TestClaims do for Java."""

from __future__ import annotations

import faulthandler
import hashlib
import os
import re
import signal
import time
from pathlib import Path
from typing import Any

current_file = ""


def report(event: str, name: str, detail: str = "") -> None:
    fields = [f"{time.time():.3f}", event, name, detail]
    with open(os.environ["TEST_EVENTS"], "a", encoding="utf-8", errors="replace") as events:
        print(*(f.replace("\t", " ").replace("\n", "\f") for f in fields), sep="\t", file=events)


def enter(file: str) -> None:
    global current_file
    if file != current_file:
        if current_file:
            report("closed", current_file)
        if file:
            report("opened", file)
        current_file = file


def pytest_configure() -> None:
    faulthandler.register(signal.SIGQUIT, os.dup(2))


def pytest_collectreport(report: Any) -> None:
    if not report.passed:
        enter(report.nodeid.partition("::")[0])
        conclude("import", report)


def pytest_collection_modifyitems(items: list[Any]) -> None:
    """Leaves out what an earlier job began. A file is never split among jobs."""
    pattern = os.environ.get("TEST_FILTER", "")
    items[:] = [i for i in items if re.search(pattern, i.name) and not claim(i.nodeid).exists()]


def claim(test: str) -> Path:
    return Path(os.environ["TEST_CLAIMS"], hashlib.sha1(test.encode()).hexdigest())


def pytest_runtest_logstart(nodeid: str) -> None:
    claim(nodeid).touch()
    enter(nodeid.partition("::")[0])
    report("started", nodeid.partition("::")[2])


def pytest_runtest_logreport(report: Any) -> None:
    if report.when == "call" or not report.passed:
        conclude(report.nodeid.partition("::")[2], report)


def conclude(name: str, result: Any) -> None:
    if hasattr(result, "wasxfail") and result.skipped:
        report("passed", name)
    elif result.skipped:
        report("skipped", name, result.longrepr[2])
    else:
        crash = getattr(result.longrepr, "reprcrash", None)
        summary = f"{crash.message}\n" if crash else ""
        report(result.outcome, name, summary + result.longreprtext)


def pytest_sessionfinish() -> None:
    enter("")
