"""Draws a merger tree with matplotlib."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import numpy as np

from .errors import InputError
from .rows import Rows

_MAIN_COLOUR = "#e08214"
_OTHER_COLOUR = "#4f6bd8"
_LARGEST_AREA = 150
_REDSHIFT_TICKS = (0, 0.2, 0.5, 1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100)


def plot_tree(tree, galaxy=None, *, time="snapshot", ax=None):
    """Draws one galaxy's merger tree, with time going up, and returns the matplotlib axes.

    `tree` comes from `Dataset.trees` or the library's `merger-tree`, or is their rows as an array or
    a frame. If it holds several galaxies' trees, `galaxy` says which. `time` is the column for the
    vertical axis, such as "redshift". A halo's area grows with its mass.
    """
    import matplotlib.pyplot as plt
    from matplotlib.collections import LineCollection
    from matplotlib.ticker import MaxNLocator

    galaxy, rows = _rows_of(tree, galaxy, time)
    row_of = {halo: row for row, halo in enumerate(rows["halo"].tolist())}
    x = _columns(rows, row_of[galaxy], row_of)
    points = np.column_stack([x, rows[time]])
    links = [
        (points[row], points[row_of[descendant]])
        for row, descendant in enumerate(rows["descendant"].tolist())
        if descendant in row_of
    ]
    area = 2 + _LARGEST_AREA * (rows["mass"].clip(0) / (rows["mass"].max() or 1)) ** (2 / 3)

    ax = ax or plt.subplots(figsize=(10, 5), layout="constrained")[1]
    ax.add_collection(LineCollection(links, colors="0.75", linewidths=0.5, zorder=0))
    for chosen, colour, label in [
        (x == 0, _MAIN_COLOUR, "main branch"),
        (x > 0, _OTHER_COLOUR, "other progenitors"),
    ]:
        ax.scatter(*points[chosen].T, s=area[chosen], color=colour, label=label, linewidth=0)
    ax.set(title=f"The merger tree of halo {galaxy}", ylabel=time, xticks=[])
    if time == "snapshot":
        ax.yaxis.set_major_locator(MaxNLocator(integer=True))
    elif time == "redshift":
        _show_redshift(ax, rows[time])
    ax.spines[["top", "right", "bottom"]].set_visible(False)
    ax.legend(frameon=False, loc="lower right")
    return ax


def _show_redshift(ax: Any, redshifts: np.ndarray) -> None:
    """The axis is even in log(1 + z), as snapshots usually are, and falls as time goes up."""
    ax.set_yscale("function", functions=(lambda z: np.log1p(np.maximum(z, -0.999)), np.expm1))
    latest, earliest = np.log1p([redshifts.min(), redshifts.max()])
    margin = 0.04 * (earliest - latest) or 0.1
    top, bottom = np.expm1([latest - margin, earliest + margin])
    ticks = [z for z in _REDSHIFT_TICKS if top <= z <= bottom]
    if len(ticks) > 2:
        ax.set_yticks(ticks, [f"{z:g}" for z in ticks])
    ax.set_ylim(bottom, top)


def _rows_of(tree, galaxy, time):
    """The galaxy, and the columns of its rows in order of halo."""
    if isinstance(tree, Mapping) and "merger_tree" in tree:
        tree = tree["merger_tree"]
    elif isinstance(tree, Rows):
        tree = tree.array()
    names = ("galaxy", "halo", "descendant", "snapshot", "mass", "main")
    try:
        columns = {name: np.asarray(tree[name]) for name in names}
    except (LookupError, ValueError):
        raise InputError("plot_tree takes trees(), or the library's merger-tree") from None
    try:
        columns[time] = np.asarray(tree[time])
    except (LookupError, ValueError):
        raise InputError(f"the tree has no {time}. Ask for trees(fields=[{time!r}]).") from None
    galaxies = np.unique(columns["galaxy"]).tolist()
    if galaxy is None and len(galaxies) == 1:
        galaxy = galaxies[0]
    if galaxy not in galaxies:
        raise InputError(f"say which tree to draw with galaxy=, one of {galaxies[:10]}")
    chosen = np.flatnonzero(columns["galaxy"] == galaxy)
    chosen = chosen[np.argsort(columns["halo"][chosen])]
    return galaxy, {name: column[chosen] for name, column in columns.items()}


def _columns(rows, root, row_of):
    """A main progenitor stands below its descendant, and any other begins a new column.

    Earlier mergers are placed first, so that no lines cross.
    """
    progenitors = defaultdict(list)
    for row, descendant in enumerate(rows["descendant"].tolist()):
        progenitors[row_of.get(descendant)].append(row)
    x = np.zeros(len(row_of), int)
    column = 0
    waiting = [root]
    while waiting:
        row = waiting.pop()
        column += row != root and not rows["main"][row]
        x[row] = column
        waiting += sorted(progenitors[row], key=lambda each: rows["main"][each])
    return x
