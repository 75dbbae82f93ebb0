"""The arguments that choose a part of a simulation."""

from __future__ import annotations

import numbers
from typing import Any

from .errors import InputError


def snapshot_list(snapshots: object) -> str | None:
    """Text such as "0-52,54", or None if all are wanted."""
    if snapshots is None or isinstance(snapshots, str):
        return snapshots
    if isinstance(snapshots, range) and snapshots:
        if snapshots.step == 1:
            return f"{snapshots[0]}-{snapshots[-1]}"
        return ",".join(map(str, snapshots))
    ends = snapshots if isinstance(snapshots, tuple) else (snapshots, snapshots)
    if len(ends) != 2 or not all(isinstance(each, numbers.Integral) for each in ends):
        raise InputError('snapshots takes one number, a range, a pair such as (50, 99), or "2,5-9"')
    return f"{ends[0]}-{ends[1]}"


def particle_types(types: Any) -> list[int]:
    chosen = [types] if isinstance(types, numbers.Integral) else list(types)
    if not chosen:
        raise InputError("types is empty. To load every type, leave it out.")
    return [int(each) for each in chosen]
