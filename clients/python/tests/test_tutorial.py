"""What a new user does first: install the package, and run the notebook."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CLIENT = Path(__file__).resolve().parent.parent


def test_pip_installs_it_with_no_network(tmp_path, monkeypatch):
    install = ["install", "--no-index", "--no-deps", "--target", tmp_path, CLIENT]
    subprocess.run([sys.executable, "-m", "pip", *install], check=True)
    monkeypatch.delenv("ACCRETE_COMMAND")
    script = "import accrete; print(accrete.__file__, accrete.command.run('rules', 'forests'))"
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True)
    assert printed.startswith(str(tmp_path)) and "forests.dl" in printed


def test_the_notebook_on_gadget4s_output(gadget4, tmp_path, monkeypatch):
    text = run_notebook(tmp_path, monkeypatch)
    assert "1360  halo(" in text and "MADE UP" not in text
    # Counted in GADGET-4's own tree files.
    assert "131 haloes, 21 on the main branch" in text
    assert "76 central haloes" in text


def test_the_notebook_without_it(tmp_path, monkeypatch):
    monkeypatch.delenv("ACCRETE_TEST_DATA", raising=False)
    assert "MADE UP" in run_notebook(tmp_path, monkeypatch)


def run_notebook(folder, monkeypatch):
    """Returns what it printed, having seen that it drew a progress bar and a picture."""
    nbformat, nbclient, *_ = map(
        pytest.importorskip, ["nbformat", "nbclient", "ipykernel", "pandas", "matplotlib", "h5py"]
    )
    monkeypatch.setenv("PYTHONPATH", os.fspath(CLIENT))
    monkeypatch.setenv("TMPDIR", os.fspath(folder))
    notebook = nbformat.read(CLIENT / "tutorial.ipynb", 4)
    # Errors are looked for afterwards, so that the last cell stops the cluster in any case.
    nbclient.NotebookClient(notebook, allow_errors=True, timeout=600).execute(cwd=folder)
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert [output.evalue for output in outputs if output.output_type == "error"] == []
    shown = [output.data for output in outputs if "data" in output]
    assert any("<progress" in data.get("text/html", "") for data in shown)
    assert any("image/png" in data for data in shown)
    return "".join(output.get("text", "") for output in outputs)
