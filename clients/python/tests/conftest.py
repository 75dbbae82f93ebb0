"""Every test that needs a cluster gets real processes."""

import contextlib
import os
from pathlib import Path

import pytest

import accrete


@pytest.fixture(scope="session", autouse=True)
def no_settings_from_outside():
    with pytest.MonkeyPatch.context() as patch:
        for name in ("CLUSTER", "TOKEN", "CERTIFICATE", "CREDENTIALS"):
            patch.delenv("ACCRETE_" + name, raising=False)
        patch.setenv("ACCRETE_COMMAND", str(Path(__file__).resolve().parents[3] / "bin/accrete"))
        yield


@contextlib.contextmanager
def running(folder, nodes, **options):
    cluster = accrete.start(folder, nodes, threads=1, memory="768M", **options)
    try:
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture(scope="session")
def allowed(tmp_path_factory):
    """The one folder that the shared cluster's nodes may read."""
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="session")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("shared") / "cluster"


@pytest.fixture(scope="session")
def cluster(folder, allowed):
    """Shared by the tests that break nothing. It uses TLS."""
    backups = allowed / "backups"
    backups.mkdir()
    with running(folder, 2, tls=True, allow=allowed, backups=backups) as started:
        yield started


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    """One node without TLS."""
    with running(tmp_path_factory.mktemp("plain") / "cluster", 1) as started:
        yield started


@pytest.fixture
def doomed(tmp_path):
    """Four nodes for one test to break."""
    with running(tmp_path / "cluster", 4) as started:
        yield started


@pytest.fixture
def browser():
    from browser import Browser  # It skips the test if there is no Selenium.

    opened = Browser()
    try:
        yield opened
        assert opened.complaints() == []
    finally:
        opened.driver.quit()


@pytest.fixture
def trees():
    return real_data("merger-trees")


@pytest.fixture
def gadget4():
    return real_data("gadget4/output")


def real_data(name):
    found = Path(os.environ.get("ACCRETE_TEST_DATA", "/nonexistent"), name)
    if not found.is_dir():
        pytest.skip(f"needs {name} in the folder that ACCRETE_TEST_DATA names")
    return found
