"""A refresh reads what a fresh run would, in the order in which results depend on each other."""

from pathlib import Path

import time

import numpy
import pytest

import accrete

pytestmark = pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")

COPY = ".decl p(x: number) .output p p(x) :- e(x)."
COUNT = ".decl q(n: number) .output q q(n) :- n = count : p(_)."
ALLOWED = ".decl p(x: number) .output p p(x) :- e(x), !banned(x)."
DECLARED = ".decl banned(x: number) " + ALLOWED
WITH_A_FACT = ".decl banned(x: number) .input banned banned(0). " + ALLOWED
HEAVY = ".decl p(id: number) .output p p(h) :- halo(id: h, mass: m), m > 5."


def rows(relation: numpy.ndarray) -> list[tuple]:
    return sorted(relation.tolist())


def stored(cluster: accrete.Cluster, dataset: str, relation: str) -> list[tuple]:
    return rows(cluster.query(f"?- {relation}(x).", dataset)["answer"])


def stale(cluster: accrete.Cluster, dataset: str) -> list[str]:
    relations = cluster.describe(dataset)["dataset"]["relations"]
    return [each["name"] for each in relations if each["stale"]]


def grow(cluster: accrete.Cluster, dataset: str, **values: int) -> None:
    cluster.load(dataset, {name: {"x": [x]} for name, x in values.items()}, append=True)


def assert_refreshes(cluster: accrete.Cluster, dataset: str, *relations: str) -> dict:
    done = cluster.refresh(dataset)
    assert (done["refreshed"], done["skipped"]) == (list(relations), [])
    assert stale(cluster, dataset) == []
    return done


def assert_skips(cluster: accrete.Cluster, dataset: str, relation: str, why: str) -> None:
    done = cluster.refresh(dataset)
    assert (done["refreshed"], done["skipped"]) == ([], [relation])
    assert why in done["notes"][0]


@pytest.fixture
def box(cluster: accrete.Cluster, tmp_path: Path) -> str:
    """A data set of the test's own. A second is called `box + "2"`."""
    name = tmp_path.name
    cluster.load(name, {"e": {"x": list(range(20))}})
    cluster.load(name + "2", {"other": {"x": [0]}})
    return name


@pytest.mark.parametrize("program", [DECLARED, WITH_A_FACT])
@pytest.mark.parametrize("places", [[""], ["", "2"]])
def test_an_input_that_arrives_late_is_read(
    cluster: accrete.Cluster, box: str, program: str, places: list[str]
) -> None:
    datasets = [box + place for place in places]
    cluster.query(program, datasets, save_as=box)
    grow(cluster, box, unrelated=1)
    assert stale(cluster, box) == []

    for value in (3, 4):
        grow(cluster, datasets[-1], banned=value)
        assert stale(cluster, box) == ["p"]
        assert_refreshes(cluster, box, "p")
        assert (value,) not in stored(cluster, box, "p")
        assert stored(cluster, box, "p") == rows(cluster.query(program, datasets)["p"])


def test_a_missing_input_is_awaited_through_a_refresh_and_a_restore(
    cluster: accrete.Cluster, box: str, allowed: Path
) -> None:
    cluster.query(DECLARED, box, save_as=box)
    grow(cluster, box, e=20)
    assert_refreshes(cluster, box, "p")
    cluster.backup(box, allowed / "backups" / box)
    cluster.restore(box + "3", allowed / "backups" / box)

    grow(cluster, box, banned=3)
    assert (stale(cluster, box), stale(cluster, box + "3")) == (["p"], [])
    grow(cluster, box + "3", banned=4)
    assert_refreshes(cluster, box + "3", "p")
    assert stored(cluster, box + "3", "p") == [(x,) for x in range(21) if x != 4]


def test_a_late_input_that_was_saved_is_renewed_first(cluster: accrete.Cluster, box: str) -> None:
    cluster.query(DECLARED, box, save_as=box)
    odd = ".decl banned(x: number) .output banned banned(x) :- e(x), x % 2 = 1."
    cluster.query(odd, box, save_as=box)
    grow(cluster, box, e=21)

    assert_refreshes(cluster, box, "banned", "p")
    assert stored(cluster, box, "p") == [(x,) for x in range(0, 20, 2)]


def test_a_late_input_may_be_made_from_its_reader(cluster: accrete.Cluster, box: str) -> None:
    cluster.query(DECLARED, box, save_as=box)
    large = ".decl banned(x: number) .output banned banned(x) :- p(x), x > 1."
    cluster.query(large, box, save_as=box)

    assert_refreshes(cluster, box, "p")
    assert stored(cluster, box, "p") == [(0,), (1,)]


def test_a_save_does_not_await_its_own_output(cluster: accrete.Cluster, box: str) -> None:
    cluster.query(COPY + " .input p p(-1).", box, save_as=box)
    assert stale(cluster, box) == []
    grow(cluster, box, e=20)

    assert_refreshes(cluster, box, "p")
    assert stored(cluster, box, "p") == [(x,) for x in range(-1, 21)]


@pytest.mark.parametrize("program", [COPY, DECLARED])
def test_a_refresh_drops_no_rows_that_a_fresh_run_would_read(
    cluster: accrete.Cluster, box: str, program: str
) -> None:
    cluster.query(program + " .input p p(-1).", box, save_as=box)
    if program == COPY:
        cluster.load(box, {"e": {"x": [20]}}, replace=True)
    else:
        grow(cluster, box, banned=3)

    assert_skips(cluster, box, "p", "its program now reads its own output p, so drop that")

    cluster.drop(box, "p")
    cluster.query(program + " .input p p(-1).", box, save_as=box, replace=True)
    assert stale(cluster, box) == []


def test_a_seed_that_is_also_an_output_does_not_stop_a_refresh(
    cluster: accrete.Cluster, box: str
) -> None:
    seed = ".decl banned(x: number) .input banned .output banned banned(0). "
    cluster.query(seed + ALLOWED, box, save_as=box)
    grow(cluster, box, e=20)

    assert cluster.refresh(box)["skipped"] == []
    assert stored(cluster, box, "p") == [(x,) for x in range(1, 21)]


@pytest.mark.parametrize("program", [DECLARED, WITH_A_FACT])
def test_a_dropped_input_is_not_taken_for_empty(
    cluster: accrete.Cluster, box: str, program: str
) -> None:
    grow(cluster, box, banned=3)
    cluster.query(program, box, save_as=box)
    cluster.drop(box, "banned")
    assert_skips(cluster, box, "p", f"banned in data set {box} has been dropped")
    grow(cluster, box, e=20)
    assert_skips(cluster, box, "p", f"banned in data set {box} has been dropped")


def test_columns_are_found_by_their_present_names(cluster: accrete.Cluster, box: str) -> None:
    cluster.load(box, {"halo": {"id": [1, 2], "mass": [9, 3]}})
    cluster.query(HEAVY, box, save_as=box)

    for columns in (
        {"mass": [2, 8], "id": [6, 3]},
        {"spin": [7.0, 7.0], "id": [4, 5], "mass": [5.5, 0.5]},
    ):
        cluster.load(box, {"halo": columns}, replace=True)
        assert_refreshes(cluster, box, "p")
        assert stored(cluster, box, "p") == rows(cluster.query(HEAVY, box)["p"])

    cluster.load(box, {"halo": {"spin": [1.0], "id": [1], "log_mass": [9.0]}}, replace=True)
    assert "has no column `mass`" in cluster.explain_refresh(box)
    assert_skips(cluster, box, "p", "has no column `mass`")


def test_an_input_is_looked_for_in_every_data_set(cluster: accrete.Cluster, box: str) -> None:
    cluster.query(COPY, [box, box + "2"], save_as=box)
    grow(cluster, box, e=20)
    grow(cluster, box + "2", e=50)
    assert_skips(cluster, box, "p", "`e` is ambiguous")

    cluster.drop(box, "e")
    assert_refreshes(cluster, box, "p")
    assert stored(cluster, box, "p") == [(50,)]


def test_a_programs_options_are_kept(cluster: accrete.Cluster, box: str) -> None:
    program = """
    .param least: number = 0
    .decl banned, p, unwanted(x: number) .output p, unwanted
    p(x) :- e(x), !banned(x), x >= $least.
    unwanted(x) :- other(x).
    """
    grow(cluster, box + "2", e=50)
    options = {"params": {"least": 18}, "only": ["p"], "use": {"e": box}}
    cluster.query(program, [box + "2", box], {"banned": [19]}, save_as=box, **options)
    grow(cluster, box, banned=18)
    assert stale(cluster, box) == []
    grow(cluster, box, e=20)

    assert_refreshes(cluster, box, "p")
    assert stored(cluster, box, "p") == [(18,), (20,)]


def test_a_text_that_was_copied_from_a_query_keeps_its_links(
    cluster: accrete.Cluster, box: str
) -> None:
    linked = cluster.query(COPY, box).provenance()["submission"]["program"]["text"]
    grow(cluster, box + "2", e=50)
    cluster.query(linked, box + "2", save_as=box + "2")
    grow(cluster, box, e=20)

    assert_refreshes(cluster, box + "2", "p")
    assert stored(cluster, box + "2", "p") == stored(cluster, box, "e")


@pytest.mark.parametrize("place", ["", "2"])
def test_a_step_that_was_saved_again_runs_before_its_reader(
    cluster: accrete.Cluster, box: str, place: str
) -> None:
    results = box + place
    cluster.query(COPY, box, save_as=results)
    cluster.query(COUNT, results, save_as=results)
    cluster.query(COPY, box, save_as=results, replace=True)
    grow(cluster, box, e=20)

    assert_refreshes(cluster, results, "p", "q")
    assert stored(cluster, results, "q") == [(21,)]


@pytest.mark.parametrize("body", ["p(x), x > 19", "e(x), !p(x)"])
def test_an_input_that_is_stale_elsewhere_is_not_read(
    cluster: accrete.Cluster, box: str, body: str
) -> None:
    program = f".decl q(x: number) .output q q(x) :- {body}."
    both, results = [box, box + "2"], box + "3"
    cluster.query(COPY, box, save_as=box + "2")
    cluster.query(program, both, save_as=results)
    grow(cluster, box, e=20)
    assert_skips(cluster, results, "q", f"made from p in data set {box}2, which stays stale")

    assert_refreshes(cluster, box + "2", "p")
    assert_refreshes(cluster, results, "q")
    assert stored(cluster, results, "q") == rows(cluster.query(program, both)["q"])


def test_a_result_whose_raw_rows_were_dropped_can_still_be_read(
    cluster: accrete.Cluster, box: str
) -> None:
    program = ".decl q(x: number) .output q q(x) :- p(x), other(x)."
    cluster.query(COPY, box, save_as=box)
    cluster.query(program, [box, box + "2"], save_as=box + "2")
    cluster.drop(box, "e")
    assert_skips(cluster, box + "2", "q", "which stays stale")
    grow(cluster, box + "2", other=7)

    done = cluster.refresh(box + "2")
    assert (done["refreshed"], done["skipped"]) == (["q"], ["q"])
    assert stored(cluster, box + "2", "q") == [(0,), (7,)]


def test_a_refresh_reports_only_what_it_saves(cluster: accrete.Cluster, box: str) -> None:
    program = ".decl z, b(x: number) .output b .printsize z, b, p z(x) :- e(x). b(x) :- z(x). "
    cluster.query(program + COPY, box, save_as=box)
    cluster.drop(box, "b")
    grow(cluster, box, e=20)

    [query] = assert_refreshes(cluster, box, "p")["queries"]
    assert (list(query["outputs"]), query["sizes"]) == (["p"], {"p": 21})
    assert rows(cluster.attach(query["id"]).answer()["p"]) == stored(cluster, box, "e")


def test_a_later_step_names_the_version_that_was_saved(cluster: accrete.Cluster, box: str) -> None:
    cluster.query(COPY, box, save_as=box)
    cluster.query(COUNT, box, save_as=box)
    grow(cluster, box, e=20)

    last = cluster.attach(cluster.refresh(box)["queries"][-1]["id"]).answer()
    relations = cluster.describe(box)["dataset"]["relations"]
    [version] = [each["version"] for each in relations if each["name"] == "p"]
    assert last.provenance()["inputs"] == [{"dataset": box, "relation": "p", "version": version}]
    assert last.why("q(21)")


def test_why_does_not_make_do_without_a_dropped_input(cluster: accrete.Cluster, box: str) -> None:
    program = WITH_A_FACT + " .decl r(x: number) .output r r(x) :- e(x)."
    assert cluster.query(program, box).why("p(3)")
    grow(cluster, box, banned=3)
    answer = cluster.query(program, box)
    cluster.drop(box, "banned")

    assert answer.why("r(3)")
    with pytest.raises(accrete.InputError, match="banned has changed since query"):
        answer.why("p(3)")


def test_a_tags_backup_knows_nothing_of_later_changes(
    cluster: accrete.Cluster, box: str, allowed: Path
) -> None:
    cluster.query(COPY, box, save_as=box)
    cluster.tag(box, "before")
    grow(cluster, box, e=20)
    cluster.drop(box, "e")
    cluster.tag(box, "after")
    for tag in ("before", "after"):
        cluster.backup(f"{box}@{tag}", allowed / "backups" / (box + tag))
        cluster.restore(box + tag, allowed / "backups" / (box + tag))

    assert stale(cluster, box + "before") == []
    with pytest.raises(accrete.InputError, match="is stale"):
        stored(cluster, box + "after", "p")


def test_why_explains_a_plain_input_among_two_data_sets(cluster: accrete.Cluster, box: str) -> None:
    answer = cluster.query(".decl e(x: number) .input e " + COPY, [box + "2", box])
    assert answer.why("p(3)")
    assert not answer.why("p(20)")


@pytest.mark.parametrize("places", [["", "2"], ["2", ""]])
@pytest.mark.parametrize("declared", ["", ".decl other(x: number) .input other"])
@pytest.mark.parametrize("chosen", ["", ".output idle .only p"])
def test_what_a_program_names_but_does_not_read_may_be_dropped(
    cluster: accrete.Cluster, box: str, places: list[str], declared: str, chosen: str
) -> None:
    grow(cluster, box, unread=1)
    idle = f" {declared} .decl idle(x: number) idle(x) :- other(x), unread(x). {chosen}"
    cluster.query(COPY + idle, [box + each for each in places], save_as=box)
    cluster.drop(box, "unread")
    cluster.drop(box + "2")
    for value in (20, 21):
        grow(cluster, box, e=value)
        assert_refreshes(cluster, box, "p")
        assert len(stored(cluster, box, "p")) == value + 1


@pytest.mark.parametrize("count", [3_000, 150_000])
def test_the_answer_of_a_refresh_is_sorted(cluster: accrete.Cluster, box: str, count: int) -> None:
    cluster.load(box, {"e": {"x": numpy.arange(count)}}, replace=True)
    cluster.query(COPY.replace(".output p", '.output p(order="x")'), box, save_as=box)
    grow(cluster, box, e=-1)
    (query,) = assert_refreshes(cluster, box, "p")["queries"]
    # The leader sweeps unused tables away four times a second.
    for pause in (0, 1):
        time.sleep(pause)
        assert cluster.attach(query["id"]).wait()["p"]["x"].tolist() == list(range(-1, count))
