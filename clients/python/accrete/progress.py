"""A progress bar that redraws itself in a terminal or a Jupyter cell."""

import html
import shutil
import sys

_WIDTH = 20


class Bar:
    """Shows nothing if unwanted or, when `wanted` is None, if nobody is watching."""

    def __init__(self, wanted):
        self._notebook = _in_notebook()
        self._shown = (self._notebook or sys.stderr.isatty()) if wanted is None else wanted
        self._cell = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self._shown and not self._notebook:
            print(file=sys.stderr)

    def show(self, fraction, text):
        if not self._shown:
            return
        if self._notebook:
            self._show_in_cell(fraction, text)
        else:
            done = round(fraction * _WIDTH)
            line = f"[{'#' * done}{'.' * (_WIDTH - done)}] {' '.join(text.split())}"
            room = shutil.get_terminal_size().columns - 1
            print("\r" + line[:room].ljust(room), end="", file=sys.stderr, flush=True)

    def show_query(self, status):
        """Nobody knows a fixpoint's size beforehand, so the bar is the fired share of a stage."""
        words = [f"query {status['id']} {status['state']}", f"{status['seconds']:.1f} s"]
        fraction = float(status["state"] == "complete")
        stage = status["progress"]
        if stage:
            fraction = max(0, 1 - stage["pending"] / max(1, stage["facts"]))
            words += [f"{stage['facts']:,} facts", f"{stage['pending']:,} pending", stage["stage"]]
        else:
            words.append(f"{status['tuples_joined']:,} tuples joined")
        words += [status["reason"]] if status["reason"] else []
        words += [f"recovery: {each['cause']}" for each in status["recoveries"][-1:]]
        self.show(fraction, " | ".join(words))

    def _show_in_cell(self, fraction, text):
        from IPython.display import display

        markup = f'<progress value="{fraction:.3f}"></progress> {html.escape(text)}'
        bundle = {"text/html": markup, "text/plain": text}
        if self._cell is None:
            self._cell = display(bundle, raw=True, display_id=True)
        else:
            self._cell.update(bundle, raw=True)


def _in_notebook():
    ipython = sys.modules.get("IPython")
    return ipython is not None and hasattr(ipython.get_ipython(), "kernel")
