"""Makes the README's chart and table from headline.csv. Needs matplotlib."""

import csv
import re
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
RUNS = list(csv.DictReader((HERE / "headline.csv").read_text().splitlines()))


def distinct(column, runs):
    return list(dict.fromkeys(run[column] for run in runs))


def where(runs, **wanted):
    return [run for run in runs if wanted.items() <= run.items()]


def draw():
    """A panel for each setting, and a bar for each run."""
    settings = distinct("setting", RUNS)
    heights = [len(where(RUNS, setting=setting)) for setting in settings]
    size = (9, 0.27 * len(RUNS) + 0.8 * len(settings))
    figure, panels = plt.subplots(len(settings), squeeze=False, figsize=size, height_ratios=heights)
    for (panel,), setting in zip(panels, settings):
        runs = where(RUNS, setting=setting)
        bars = panel.barh(
            [f"{run['workload']}: {run['system']}" for run in runs],
            [float(run["seconds"]) for run in runs],
            color=["steelblue" if "Accrete" in run["system"] else "silver" for run in runs],
        )
        panel.bar_label(bars, [f"{run['seconds']} s" for run in runs], padding=3)
        panel.set_title(setting, loc="left", fontsize=11, fontweight="bold")
        panel.set(xticks=[], ylim=(len(runs) - 0.4, -0.6))
        panel.margins(x=0.1)
        panel.spines[["top", "right", "bottom"]].set_visible(False)
    figure.tight_layout()
    figure.savefig(ROOT / "docs" / "images" / "headline.png", dpi=100)


def table():
    systems = distinct("system", RUNS)
    rows = [["seconds", *systems], ["---"] * (1 + len(systems))]
    for setting in distinct("setting", RUNS):
        rows.append([f"**{setting}**"] + [""] * len(systems))
        for workload in distinct("workload", where(RUNS, setting=setting)):
            runs = where(RUNS, setting=setting, workload=workload)
            seconds = {run["system"]: run["seconds"] for run in runs}
            rows.append([workload] + [seconds.get(system, "") for system in systems])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


draw()
readme = ROOT / "README.md"
readme.write_text(re.sub(r"(?m)^\| seconds \|.*\n(\|.*\n)*", table(), readme.read_text()))
