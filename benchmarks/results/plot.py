"""Draws the plots of journal/runs/performance-runs.md from runs.csv. Needs matplotlib."""

import csv
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
BASELINE, WITH_PEERS, LATEST = "9022ad1", "0253dbd", "4efa36d8"
MAIN_JOB = ["lineage", "components", "shortest-paths"]
RUNS = list(csv.DictReader((HERE / "runs.csv").read_text().splitlines()))


def draw(name, title, machine, rows, workloads, bars):
    """A panel for each workload, a bar for each median, and a dot for each run."""
    figure, panels = plt.subplots(1, len(workloads), sharex=True, sharey=True, figsize=(11, 3.2))
    for panel, workload in zip(panels, workloads):
        for place, (_, colour, commit, system, sort) in enumerate(bars):
            wanted = (commit, "4x4", rows, workload, system, sort)
            runs = [run for run in RUNS if tuple(run.values())[:6] == wanted]
            runs = [run for run in runs if run["note"].startswith(machine)]
            seconds = [float(run["seconds"]) for run in runs]
            if not runs or "time limit" in runs[0]["note"]:
                panel.text(0.02, place, "no answer", va="center", transform=panel.get_yaxis_transform())
                continue
            panel.barh(place, median(seconds), color=colour)
            panel.plot(seconds, [place] * len(seconds), "k.", markersize=4)
        panel.set(title=workload, xlabel="seconds")
    panels[0].set_yticks(range(len(bars)), [bar[0] for bar in bars])
    panels[0].set_ylim(len(bars) - 0.4, -0.6)
    figure.suptitle(title)
    figure.tight_layout()
    figure.savefig(HERE.parents[1] / "journal" / "runs" / name, dpi=90)


draw(
    "main-job.png",
    "The main job: 64 million rows on 4 nodes of 4 threads",
    "last EPYC",
    "64M",
    MAIN_JOB,
    [
        (f"{label}: {version}", colour, commit, "accrete", sort)
        for label, sort in [("first run", "first"), ("indexes kept", "kept"), ("machine lost", "lost")]
        for version, colour, commit in [("baseline", "silver", BASELINE), (LATEST, "steelblue", LATEST)]
    ],
)
draw(
    "peers.png",
    f"Beside the peers: 268 million rows on 16 cores, at {WITH_PEERS}",
    "Xeon",
    "268M",
    MAIN_JOB + ["halo-components"],
    [
        ("Accrete, first run", "lightsteelblue", WITH_PEERS, "accrete", "first"),
        ("Accrete, indexes kept", "steelblue", WITH_PEERS, "accrete", "kept"),
        ("one thread", "silver", WITH_PEERS, "one-thread", "kept"),
        ("DuckDB", "silver", WITH_PEERS, "duckdb", "kept"),
    ],
)
