"""Lets the tutorial run without the Millennium file. This is not physics."""

import random

_LAST_SNAPSHOT = 63
_FEWEST_PARTICLES = 20


def write_tree(file):
    """Writes one tree with the Millennium file's column names, and returns the file."""
    dice = random.Random(1)
    lines = ["haloId,descendantId,snapNum,np,firstHaloInFOFgroupId"]
    waiting = [(-1, _LAST_SNAPSHOT, 6000)]
    while waiting:
        descendant, snapshot, particles = waiting.pop()
        if particles < _FEWEST_PARTICLES:
            continue
        halo = len(lines)
        lines.append(f"{halo},{descendant},{snapshot},{particles},{halo}")
        merged = 0.4 * dice.random() ** 6
        for share in (merged, 0.93 - merged):
            waiting.append((halo, snapshot - 1, int(particles * share)))
    file.write_text("\n".join(lines) + "\n")
    return file
