"""What can go wrong. Every message is the cluster's own, and is fit to show."""

import re

#: The cluster words its remedies for the command line. These are the same things in Python.
_KEYWORDS = {
    "-F or --fact": "facts=",
    "--fact": "facts=",
    "--append": "append=True",
    "--replace": "replace=True",
    "--same-run": "same_run=True",
    "--catalogues-only": "catalogues_only=True",
    "--save-as": "save_as=",
    "--dataset": "dataset=",
    "--param": "params=",
    "--relation": "relation=",
    "--time-limit": "time_limit=",
    "--quota": "quota=",
    "--snapshots": "snapshots=",
    "--simulation": "load_simulation()",
    "--schema": "load_files()",
    "--from": "files=",
    "-F": "folder=",
}
#: Whole commands end a message, and stay as a shell needs them.
_COMMANDS = "\n  accrete query "
#: So does a command in brackets or back quotes, which is matched first and passed over.
_FLAG = re.compile(
    r"[(`]accrete [^)`]*|(?<![\w/-])(" + "|".join(map(re.escape, _KEYWORDS)) + r")(?![\w-])"
)


class AccreteError(Exception):
    """The base of every error that this package raises."""

    def __init__(self, message):
        words, start, commands = message.partition(_COMMANDS)
        super().__init__(
            _FLAG.sub(lambda flag: _KEYWORDS.get(flag[1], flag[0]), words) + start + commands
        )


class InputError(AccreteError, ValueError):
    """A request, a file or an array is wrong. Nothing was changed."""


class ProgramError(InputError):
    """A program does not compile.

    `diagnostics` has a dict for each error, with its line, column, length, message and remedy.
    """

    def __init__(self, message, diagnostics=()):
        super().__init__(message)
        self.diagnostics = list(diagnostics)


class NotFound(AccreteError, LookupError):
    """There is no such data set, query, relation or program."""


class Forbidden(AccreteError):
    """The token is bad, or the work is someone else's."""


class Conflict(AccreteError):
    """The nodes' copies of an input may differ. `load_on_nodes` then compares every byte."""


class Changed(AccreteError):
    """What was to be dropped or replaced has changed meanwhile, so it was left alone."""


class Unavailable(AccreteError):
    """No node could answer in time. A load or a submission may still have taken effect."""


class QueryFailed(AccreteError):
    """A query ended without an answer, or its outputs could not be saved."""


class QueryCancelled(QueryFailed):
    """Someone cancelled the query."""


_BY_STATUS = {
    400: InputError,
    401: Forbidden,
    403: Forbidden,
    404: NotFound,
    409: Conflict,
    412: Changed,
    428: Changed,
    503: Unavailable,
}


def from_problem(status, problem):
    """The exception for the body of a refusal."""
    if problem.get("diagnostics"):
        return ProgramError(problem["message"], problem["diagnostics"])
    return _BY_STATUS.get(status, AccreteError)(problem["message"])
