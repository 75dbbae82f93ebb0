"""Programs that include files, take parameters and use stored relations."""

import os
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import accrete

HEAVY = """
.param least: float = 1
.decl heavy(id: number)
.output heavy
heavy(h) :- halo(id: h, mass: m), m >= $least.
"""


def echoing(kind, default):
    return f".param p: {kind} = {default}\n.decl echo(p: {kind})\n.output echo\necho($p)."


@pytest.mark.parametrize("value", [np.float32(0.7), np.float16(0.1), np.array(3e12, "f4")])
def test_a_narrow_float_is_the_same_as_a_parameter_and_in_a_row(cluster, value):
    answer = cluster.query(echoing("float", 0), params={"p": value})
    assert answer["echo"].tolist() == [(float(value),)]


@pytest.mark.parametrize("value", ["Ω".encode(), np.bytes_("Ω".encode())])
def test_bytes_are_a_symbol_as_a_parameter_too(cluster, value):
    answer = cluster.query(echoing("symbol", '""'), params={"p": value})
    assert answer["echo"].tolist() == [("Ω",)]


@pytest.mark.parametrize("value", [b"\xe9", "\udce9"], ids=["bytes", "surrogate"])
def test_a_parameter_that_would_be_changed_is_refused(cluster, value):
    with pytest.raises(accrete.InputError, match="not UTF-8"):
        cluster.query(echoing("symbol", '""'), params={"p": value})


@pytest.mark.parametrize("name", ["main.dl", "part.dl"])
def test_only_the_comments_of_a_program_may_be_in_another_encoding(cluster, tmp_path, name):
    (tmp_path / "main.dl").write_text('.include "part.dl"')
    rules = b'// M\xfcller "\xe9"\n.decl p(x: symbol) .output p p("%s").'
    (tmp_path / name).write_bytes(rules % "é".encode())
    assert cluster.query(tmp_path / "main.dl")["p"].tolist() == [("é",)]
    (tmp_path / name).write_bytes(rules % b"\xe9")
    with pytest.raises(accrete.InputError, match=f"{name}:2: this string is not UTF-8"):
        cluster.query(tmp_path / "main.dl")


@pytest.mark.skipif(np.finfo(np.longdouble).nmant <= 52, reason="needs a wide long double")
def test_a_long_double_is_not_rounded_to_a_parameter(cluster):
    with pytest.raises(accrete.InputError, match="would be rounded"):
        cluster.query(echoing("float", 0), params={"p": np.longdouble(1) / 3})


def test_a_saved_relation_is_joined_replaced_and_dropped(cluster):
    cluster.load("finder", {"halo": {"id": [1, 2, 3], "mass": [0.5, 2.0, 8.0]}})
    assert cluster.check(HEAVY, "finder")["parameters"][0]["name"] == "least"
    cluster.query(HEAVY, "finder", save_as="picked")
    with pytest.raises(accrete.InputError, match="replace"):
        cluster.query(HEAVY, "finder", save_as="picked")
    cluster.query(HEAVY, "finder", params={"least": 4.5}, save_as="picked", replace=True)
    assert cluster.query("?- heavy(h).", "picked")["answer"].tolist() == [(3,)]

    question = "?- heavy(h), halo(h, m)."
    assert cluster.query(question, ["finder", "picked"])["answer"].tolist() == [(3, 8.0)]
    supplied = cluster.query(question, ["finder", "picked"], {"heavy": [1]})
    assert supplied["answer"].tolist() == [(1, 0.5)]
    cluster.drop("picked", "heavy")
    with pytest.raises(accrete.NotFound):
        cluster.drop("picked", "heavy")


def test_a_saved_relation_is_previewed_until_it_is_dropped(cluster):
    pytest.importorskip("pandas")
    cluster.load("previewed", {"halo": {"id": [1, 2, 3], "mass": [0.5, 2.0, 8.0]}})
    cluster.query(HEAVY, "previewed", params={"least": 4.5}, save_as="previewed")
    assert cluster.preview("previewed", "heavy")["id"].tolist() == [3]
    cluster.drop("previewed", "heavy")
    with pytest.raises(accrete.NotFound):
        cluster.preview("previewed", "heavy")


def test_included_files_travel_with_the_program(cluster, tmp_path):
    (tmp_path / "lib").mkdir()
    (tmp_path / "rows.dl").write_text("edge(1, 2, 5). source(1).")
    (tmp_path / "lib" / "all.dl").write_text('.include "../rows.dl" // .include "gone.dl"')
    (tmp_path / "main.dl").write_text('.include "shortest-paths" .include "lib/all.dl"')
    assert dict(cluster.query(tmp_path / "main.dl")["distance"].tolist()) == {1: 0, 2: 5}


def test_a_schema_given_as_text_includes_the_files_here(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    edited = '.decl edge(from: number, to: number, weight: number) .input edge(columns="2:1:0")'
    (tmp_path / "components.dl").write_text(edited)
    (tmp_path / "edge.facts").write_text("7\t2\t1\n")
    for name, schema, row in [
        ("edited", '// Ω\n\n.include "components.dl"\n', (1, 2, 7)),
        ("unedited", "components", (7, 2, 1)),
    ]:
        cluster.load_files(name, schema, folder=".")
        assert cluster.query("?- edge(x, y, w).", name)["answer"].tolist() == [row]


def test_mistakes_and_empty_answers_are_warned_of(cluster):
    with pytest.warns(accrete.ProgramWarning) as caught:
        cluster.query(".decl a, b(x: number) .output b a(1). b(x) :- a(x), a(y), x > 1.")
    said = "".join(str(each.message) for each in caught)
    assert "`y` is used only once" in said and "`b` is empty" in said


def test_a_command_inside_a_message_keeps_its_flags():
    error = accrete.InputError("append (--append), or drop it (accrete drop box --relation n)")
    assert str(error) == "append (append=True), or drop it (accrete drop box --relation n)"


@pytest.mark.parametrize("between", [" /* mine */ ", ' // not "other.dl"\n'])
def test_a_comment_does_not_hide_an_included_file(cluster, tmp_path, between):
    (tmp_path / "components.dl").write_text(".decl mine(x: number) .output mine  mine(1).")
    (tmp_path / "main.dl").write_text(f'.include{between}"components.dl"')
    assert cluster.query(tmp_path / "main.dl")["mine"].tolist() == [(1,)]


def test_an_id_is_not_rounded_to_a_float_parameter(cluster):
    with pytest.raises(accrete.ProgramError, match="too many digits"):
        cluster.query(echoing("float", 0), params={"p": 2**53 + 1})


def test_a_copy_of_a_part_takes_the_place_of_the_librarys(cluster, tmp_path, monkeypatch):
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts/catalogue.dl").write_text(".decl edited(x: number) edited(7).")
    (tmp_path / "mine.dl").write_text('.include "parts/catalogue"\n?- edited(x).')
    assert cluster.query(tmp_path / "mine.dl")["answer"].tolist() == [(7,)]

    (tmp_path / "parts/unused.dl").write_bytes(b"\xe9")
    (tmp_path / "mine.dl").write_text('.include "parts/catalogue.dl"\n?- edited(x).')
    assert cluster.query(tmp_path / "mine.dl")["answer"].tolist() == [(7,)]

    monkeypatch.chdir(tmp_path)
    (tmp_path / "descendants.dl").write_text("This is not the library's.")
    (tmp_path / "halo.facts").write_text("1\t-1\t0\t1.0\t1\n")
    command = [os.environ["ACCRETE_COMMAND"], "check", "sublink-trees"]
    subprocess.run(command, check=True, timeout=300)
    cluster.load_files("unedited", "forests", folder=tmp_path)
    assert len(cluster.dataset("unedited").main_branches([1])) == 1


def test_a_program_with_an_edited_part_is_not_recorded_as_the_librarys(
    cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def library() -> Any:
        halo = [(3, -1, 1, 13.0, 3)]
        query = cluster.query("mergers.dl", facts={"halo": halo, "stellar": [], "galaxy": [3]})
        return cluster._connection.json("GET", f"queries/{query.id}/submission").get("library")

    monkeypatch.chdir(tmp_path)
    write_all(tmp_path, {"mergers.dl": cluster.source("mergers")})
    assert library() == "mergers"
    part = (Path(__file__).parents[3] / "rules/parts/merger-classes.dl").read_text()
    write_all(tmp_path, {"parts/merger-classes.dl": part.replace("= 0.25", "= 0.5")})
    assert library() is None


def write_all(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def test_an_include_goes_up_from_where_a_linked_folder_really_is(cluster, folder, tmp_path):
    files = {
        "group/queries/q.dl": '.include "../settings.dl"\n.include "../more.dl"\n?- x = $least.',
        "group/settings.dl": '.include "more.dl"',
        "group/more.dl": ".param least: number = 1",
        "home/settings.dl": ".param least: number = 2",
    }
    write_all(tmp_path, files)
    (tmp_path / "home/queries").symlink_to("../group/queries")
    program = tmp_path / "home/queries/q.dl"
    command = [os.environ["ACCRETE_COMMAND"], "query", program, "-D", "-", "--cluster", folder]
    printed = subprocess.run(command, capture_output=True, text=True, timeout=300).stdout
    assert (printed, cluster.query(program)["answer"].tolist()) == ("1\n", [(1,)])

    (tmp_path / "home/both.dl").write_text('.include "settings.dl"\n.include "queries/q.dl"')
    with pytest.raises(accrete.InputError, match="could be either"):
        cluster.query(tmp_path / "home/both.dl")


@pytest.mark.parametrize("name, printed", [("absent.dl", ""), ("linked.dl", "6\n")])
def test_only_the_folder_of_an_include_is_resolved(cluster, folder, tmp_path, name, printed):
    files = {
        "own/main.dl": f'.include "link/../{name}"',
        "own/absent.dl": "?- x = 2.",
        "library/linked.dl": '.include "next.dl"',
        "library/next.dl": "?- x = 5.",
        "real/next.dl": "?- x = 6.",
        "real/inner/unused.dl": "",
    }
    write_all(tmp_path, files)
    (tmp_path / "own/link").symlink_to("../real/inner")
    (tmp_path / "real/linked.dl").symlink_to("../library/linked.dl")
    program = tmp_path / "own/main.dl"
    command = [os.environ["ACCRETE_COMMAND"], "query", program, "-D", "-", "--cluster", folder]
    assert subprocess.run(command, capture_output=True, text=True, timeout=300).stdout == printed
    if printed:
        assert cluster.query(program)["answer"].tolist() == [(6,)]
    else:
        with pytest.raises(accrete.ProgramError, match="cannot include"):
            cluster.query(program)
