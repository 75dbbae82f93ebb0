"""Random histories of a data set, begun in a folder of each earlier format, agree with a model."""

from __future__ import annotations

import os
from pathlib import Path

import pytest
from catalogue_model import History, Relation, numbers
from stored_folders import StoredNode, stored_node
from support import eventually

pytest.importorskip("h5py")
pytest.importorskip("pandas")

from field_model import FieldHistory, write_run_with_mini_snapshots  # noqa: E402

from made_up_simulation import write_simulation  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore::accrete.ProgramWarning")

FIRST_SEED = int(os.environ.get("ACCRETE_HISTORY_SEED", "0"))

#: All histories but one are cut short, to save time.
MOST_STEPS = int(os.environ.get("ACCRETE_HISTORY_STEPS", "20"))

KEPT = {
    "road": Relation(frozenset((i, i * 7 % 300, i + 0.5, f"road {i}") for i in range(300))),
    "reach": Relation(numbers([1, 7, 49, 43])),
}
TWO = {"a": Relation(numbers(range(200, 220)))}

#: By archive, a data set and its relations.
STARTS = {
    **{f"format-{number}": ("kept", KEPT) for number in range(2, 7)},
    "origins-2": ("two", TWO),
    "origins-6": ("two", TWO),
}

#: In these, release 0.2.0 loses rows to a refresh after a restore, and to a change of snapshots.
FORMER_LOSSES = [(6, "format-4"), (100, "format-4")]

STEPS = {
    "load": 7,
    "append": 16,
    "drop": 3,
    "save": 7,
    "refresh": 6,
    "tag": 3,
    "restore": 3,
    "add_snapshot": 4,
    "replace_snapshot": 1,
    "drop_snapshot": 3,
    "repartition": 1,
}

FIELD_STEPS = {
    "add_field": 10,
    "drop_field": 2,
    "save_field": 3,
    "refresh": 4,
    "tag": 2,
    "restore": 2,
    "add_snapshot": 4,
    "replace_snapshot": 2,
    "drop_snapshot": 2,
}


def repartition(history: History, node: StoredNode) -> None:
    before = history.cluster.status()["partitions"]
    history.cluster = node.start(threads=before // 2 + 1)
    eventually(lambda: history.cluster.status()["partitions"] != before)


@pytest.mark.parametrize("seed, archive", [*enumerate(STARTS, FIRST_SEED), *FORMER_LOSSES])
def test_rows_and_staleness_equal_a_models(seed: int, archive: str, tmp_path: Path) -> None:
    write_simulation(tmp_path / "run")
    with stored_node(archive, tmp_path) as node:
        history = History(node.start(), *STARTS[archive], tmp_path, seed)
        if "reach" in history.now:
            # Formats without recipes leave its origin in doubt, until an append of no rows.
            schema = ".decl reach(place: number)\n.input reach"
            history.cluster.load("kept", {"reach": []}, schema=schema, append=True)
        history.check()
        steps = history.chance.sample(list(STEPS), sum(STEPS.values()), counts=STEPS.values())
        for step in ["append", *steps[: None if archive == "origins-2" else MOST_STEPS]]:
            print(step)
            if step == "repartition":
                repartition(history, node)
            else:
                getattr(history, step)()
            history.check()
        history.check_queries()


@pytest.mark.parametrize("seed", [FIRST_SEED, FIRST_SEED + 1])
def test_fields_and_the_snapshots_that_they_lack_equal_a_models(seed: int, tmp_path: Path) -> None:
    write_run_with_mini_snapshots(tmp_path / "run")
    with stored_node("origins-6", tmp_path) as node:
        history = FieldHistory(node.start(), *STARTS["origins-6"], tmp_path, seed)
        counts = FIELD_STEPS.values()
        steps = history.chance.sample(list(FIELD_STEPS), sum(counts), counts=counts)
        # The append settles the origin of the relation that an earlier release stored.
        for step in ["append"] + ["add_snapshot"] * 3 + steps:
            print(step)
            getattr(history, step)()
            history.check()
        history.check_queries()
