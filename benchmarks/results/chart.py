"""Draws journal/runs/first-runs.svg from first-runs.csv."""

import csv
from pathlib import Path
from statistics import median

HERE = Path(__file__).parent
RUNS = list(csv.DictReader((HERE / "first-runs.csv").read_text().splitlines()))
WORKLOADS = {
    "lineage": "lineage",
    "deep-paths": "shortest paths, 900 snapshots",
    "shortest-paths": "shortest paths, power law",
    "components": "components, power law",
}
BUILDS = {"previous": "#b0b7c3", "plain": "#7fa8d4", "clustered": "#2b6cb0"}
LEFT, PIXELS_PER_SECOND, BAR, GAP = 220, 1.4, 18, 14


def seconds(build, workload):
    wanted = (build, workload, "lost")
    return median(
        float(run["seconds"]) for run in RUNS if (run["build"], run["workload"], run["run"]) == wanted
    )


def main():
    title = "First run with one of 8 machines lost, 1.2 billion rows"
    shapes = [f'<text x="10" y="22" font-weight="bold">{title}</text>']
    y = 40
    for workload, label in WORKLOADS.items():
        shapes.append(f'<text x="{LEFT - 10}" y="{y + BAR + 4}" text-anchor="end">{label}</text>')
        for build, colour in BUILDS.items():
            value = seconds(build, workload)
            width = round(value * PIXELS_PER_SECOND)
            shapes.append(f'<rect x="{LEFT}" y="{y}" width="{width}" height="{BAR - 2}" fill="{colour}"/>')
            shapes.append(f'<text x="{LEFT + width + 6}" y="{y + 13}">{value:.0f} s, {build}</text>')
            y += BAR
        y += GAP
    (HERE / "../../journal/runs/first-runs.svg").write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="760" height="{y}" font-family="sans-serif" font-size="13">\n'
        '<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(shapes) + "\n</svg>\n"
    )


if __name__ == "__main__":
    main()
