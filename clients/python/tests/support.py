"""Programs and waits that several tests share."""

import time

#: Never ends, and its one number only grows.
ENDLESS = """
.decl top(key: number, max n: number)
.output top
top(0, 0).
top(k, n + 1) :- top(k, n).
"""


def counting(limit):
    """Derives 0 to `limit`, one at a time."""
    return f".decl n(x: number)\n.output n\nn(0).\nn(x + 1) :- n(x), x < {limit}."


def copying(columns):
    """Gives the relation `given` back as `copy`."""
    names = ", ".join(column.split(":")[0] for column in columns.split(","))
    return f"""
.decl given({columns})
.input given
.decl copy({columns})
.output copy
copy({names}) :- given({names}).
"""


def eventually(condition):
    """Returns the first true value. The limit only keeps a broken run from hanging."""
    deadline = time.monotonic() + 120
    while not (value := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return value
