"""A cluster, as an analyst sees it."""

import base64
import contextlib
import os
import re
import tempfile
import uuid
import warnings
from pathlib import Path

from . import backups, blocks, command, console, programs, refreshes, selections, whereabouts
from .connection import Connection, change, path
from .dataset import Dataset
from .errors import Forbidden, InputError, NotFound
from .facts import declare, typed
from .loading import Loader
from .progress import Bar
from .query import Query
from .rows import PAGE_ROWS
from .tables import to_store

#: Every snapshot that is loaded gives `scale` one row.
_LOADED_SNAPSHOTS = """
.decl scale(snapshot: number, factor: float)
.input scale
.output scale
"""


def connect(cluster=None, *, token=None, certificate=None, patience=60):
    """Connects to a local cluster's folder, or to some nodes' HOST:PORT addresses.

    The defaults are $ACCRETE_CLUSTER, $ACCRETE_TOKEN and $ACCRETE_CERTIFICATE. A local cluster's
    credentials are found unasked. Each request tries the nodes for `patience` seconds.
    """
    return Cluster(whereabouts.find(cluster, token, certificate), patience)


def start(folder, nodes=None, **options):
    """Starts a cluster on this machine, or the nodes of it that are down, and connects.

    Options are those of `accrete cluster start`, such as threads=4 or memory="4G".
    """
    command.run("cluster", "start", *command.options(dir=folder, nodes=nodes, **options))
    return connect(Path(folder).resolve())


class Cluster:
    """A program is its text, a name from the library, or the path of a file."""

    def __init__(self, place, patience):
        self._place = place
        self._connection = Connection(place, patience)
        self._connection.survey()

    def __repr__(self):
        return f"<Cluster at {self._place.folder or ','.join(self._place.addresses)}>"

    def status(self):
        """The nodes and their health, as `accrete cluster status --json` gives them."""
        return self._connection.survey()

    def console(self):
        """A link that signs one browser in to the console, within five minutes."""
        return console.link(self._connection)

    def stop(self):
        """Ends a local cluster's processes. Its data stays."""
        self._command("cluster", "stop")

    def rules(self):
        """The library: each program's name, summary, inputs and outputs."""
        return self._connection.json("GET", "rules")["rules"]

    def source(self, program):
        """A program's text."""
        return self._program(program)["text"]

    def check(self, program, dataset=None, **options):
        """Returns a program's inputs, outputs, parameters and warnings, or raises `ProgramError`.

        `dataset`, `params` and `use` are as for `submit`.
        """
        request = {**self._program(program), **programs.context(dataset, **options)}
        return self._connection.json("POST", "check", request)

    def datasets(self):
        return self._connection.json("GET", "datasets")["datasets"]

    def loads(self) -> list[dict]:
        """Everyone's running loads and the latest committed ones, newest first."""
        return self._connection.json("GET", "loads")["loads"]

    def load_profile(self, load: str, node: "str | None" = None) -> "dict | None":
        """As `Query.time_profile`, for the load with this `id`."""
        target = path("loads", load, "profile", **({} if node is None else {"node": node}))
        return self._connection.json("GET", target, costly=True).get("time")

    def dataset(self, name: str, *others: str) -> Dataset:
        """Answers the daily questions about a data set, or several together, with no Datalog."""
        return Dataset(self._connection, self.submit, [name, *others])

    def drop(self, dataset, relation=None):
        """Deletes a data set, or one of its relations. Queries that are reading it go on."""
        if "" in (dataset, relation):
            raise InputError("drop needs a name. To drop a whole data set, leave `relation` out.")
        steps = ["datasets", dataset] + ([] if relation is None else ["relations", relation])
        self._connection.call("DELETE", change(*steps, if_match=self._version(dataset)))

    def drop_snapshots(self, dataset: str, snapshots: object) -> dict:
        """Takes snapshots out of all of a simulation's relations at once. Returns the data set.

        `snapshots` is as for `load_simulation`.
        """
        with Bar(False) as bar:
            loader = Loader(self._connection, dataset, False, bar, True, self._version(dataset))
            return loader.drop_snapshots(selections.snapshot_list(snapshots) or "")

    def describe(self, dataset: str) -> dict:
        """The `dataset`, with its simulation, versions and tags, and its `recipes`."""
        return self._connection.json("GET", path("datasets", dataset, "description"), costly=True)

    def tag(self, dataset: str, name: str) -> str:
        """Keeps a data set as it is now, without copying it. Returns the name to read that by."""
        target = change("datasets", dataset, "tags", name, if_match=self._version(dataset))
        self._connection.call("POST", target)
        return f"{dataset}@{name}"

    def untag(self, dataset: str, name: str) -> None:
        """Removes a tag, and deletes the rows that only it has kept."""
        target = change("datasets", dataset, "tags", name, if_match=self._version(dataset))
        self._connection.call("DELETE", target)

    def refresh(self, dataset: str, *, progress: "bool | None" = None) -> dict:
        """Brings a data set's stale relations up to date, all at once, or raises `QueryFailed`.

        Returns a dict with `refreshed`, `skipped` and the statuses of its `queries`.
        """
        return refreshes.run(self._connection, dataset, progress)

    def explain_refresh(self, dataset: str) -> str:
        """What a refresh would continue, what it would compute whole, and why."""
        target = path("datasets", dataset, "refresh")
        return self._connection.json("GET", target, costly=True)["plan"]

    def preview(self, dataset, relation, rows=20):
        """A frame with some rows of a stored relation. No query is run."""
        import pandas

        found, after = [], {}
        while True:
            limit = min(rows - len(found), PAGE_ROWS)
            target = path("datasets", dataset, "relations", relation, limit=limit, **after)
            page = self._connection.json("GET", target, costly=True)
            found += page["rows"]
            if len(found) >= min(rows, page["loaded_rows"]):
                break
            after = {"from": len(found), "version": page["version"]}
        for each in self._connection.json("GET", path("datasets", dataset), costly=True)[
            "relations"
        ]:
            if each["name"] == relation and each["stale"]:
                message = f"{relation} is stale: {each['stale_reason']}."
                warnings.warn(message, programs.ProgramWarning, stacklevel=2)
        return pandas.DataFrame(
            {
                column["name"]: blocks.parse(column["type"], [row[at] for row in found])
                for at, column in enumerate(page["columns"])
            }
        )

    def load(self, dataset, relations, *, schema=None, append=False, replace=False, progress=None):
        """Loads frames, arrays or lists, by relation, all or nothing. Returns the data set.

        Columns take the types that the program `schema` declares, or else their own. With
        `replace`, they take the place of the relations of the same names.
        """
        existing = self._find(dataset) if append or replace else None
        if schema:
            tables = typed(self._connection, self._program(schema), relations)
        else:
            stored = existing["relations"] if existing and append else []
            columns = {each["name"]: each["columns"] for each in stored}
            tables = [to_store(name, data, columns.get(name)) for name, data in relations.items()]
        with Bar(progress) as bar:
            return self._loader_into(existing, dataset, append, replace, bar).upload(tables)

    def load_files(
        self, dataset, schema, files=None, *, folder=None, append=False, replace=False, **reading
    ):
        """Loads the inputs of the program `schema` from files here, all or nothing.

        `files` maps relations to files or globs; others are looked for in `folder`. Keywords say
        how to read them, such as format="csv" or columns=["haloId", "np"]: see docs/reference/formats.md.
        """
        self.check(schema)
        sources = [f"{relation}={os.fspath(file)}" for relation, file in (files or {}).items()]
        read = [f"{key}={_parameter(value)}" for key, value in reading.items()]
        append = append and self._find(dataset) is not None
        options = command.options(fact_dir=folder, append=append, read=read, **{"from": sources})
        options += command.options(replace=replace)
        if _is_file(schema):
            return self._command("load", dataset, "--schema", os.fspath(schema), *options)
        if not _is_in_library(schema):
            return self._command("load", dataset, "-e", schema, *options)
        # In a folder of its own, it includes only the library's programs, as on the cluster.
        with tempfile.TemporaryDirectory() as empty:
            file = Path(empty, "schema.dl")
            file.write_text(self.source(schema), encoding="utf-8")
            return self._command("load", dataset, "--schema", file, *options)

    def load_on_nodes(self, dataset, schema, folder, *, append=False, replace=False, progress=None):
        """Has the nodes read the inputs of `schema` from a folder that they all see and allow."""
        source = {"schema": self._program(schema), "folder": os.path.abspath(folder)}
        with Bar(progress) as bar:
            return self._loader(dataset, append, replace, bar).have_nodes_read("files", source)

    def load_simulation(
        self,
        dataset,
        folder,
        *,
        snapshots=None,
        types=None,
        fields=None,
        append=False,
        replace=False,
        same_run=False,
        catalogues_only=False,
        progress=None,
    ):
        """Loads the snapshots and catalogues of GADGET-4, AREPO or SWIFT, all or nothing.

        `snapshots` is one number, a pair (first, last) with both included, a range, or text such as
        "0-52,54". `types` lists the particle types, and `fields` further fields, such as
        ["Group/*", "PartType1/Coordinates"]. With `append`, snapshots that the data set has
        already gain only the `fields` that they lack, and with `replace` they are replaced.
        `same_run` states that they are of the data set's run, should their files not show it.
        `catalogues_only` leaves out the particles, if the folder has any. The nodes read the folder
        if they may, and otherwise this machine does.
        """
        existing = self._find(dataset) if append or replace else None
        stored = existing["relations"] if existing else []
        if existing and existing.get("simulation"):
            stored = [each for each in stored if "simulated" in each["origin"]]
        source = {
            "folder": os.path.abspath(folder),
            "snapshots": selections.snapshot_list(snapshots),
            **(self._snapshots_in(existing) if existing else {}),
            "stored_relations": {each["name"]: each["loaded_rows"] for each in stored},
            "types": [] if types is None else selections.particle_types(types),
            "fields": fields.split(",") if isinstance(fields, str) else list(fields or []),
            "same_run": same_run,
            "catalogues_only": catalogues_only,
            "replace": replace,
        }
        with contextlib.suppress(Forbidden), Bar(progress) as bar:
            loader = self._loader_into(existing, dataset, append, replace, bar)
            return loader.have_nodes_read("simulation", source) or existing
        options = command.options(
            simulation=source["folder"],
            snapshots=source["snapshots"],
            types=source["types"],
            fields=source["fields"],
            same_run=same_run,
            catalogues_only=catalogues_only,
            append=append,
            replace=replace,
        )
        return self._command("load", dataset, *options)

    def backup(self, dataset, folder, *, progress=None):
        """Has the nodes write a data set as Parquet files, and returns the backup's manifest.

        `folder` must be new or empty, and lie inside the nodes' `--backups` folder.
        """
        with Bar(progress) as bar:
            return backups.write(self._connection, dataset, os.path.abspath(folder), bar)

    def restore(self, dataset, folder, *, progress=None):
        """Loads a backup of any cluster, all or nothing. Returns the data set."""
        with Bar(progress) as bar:
            loader = Loader(self._connection, dataset, False, bar)
            return loader.have_nodes_make("backup", {"folder": os.path.abspath(folder)})

    def generate(self, dataset, kind, rows, *, seed=1, progress=None, **options):
        """Has the nodes make synthetic data: see `accrete generate --help`."""
        named = {key.replace("_", "-"): str(value) for key, value in options.items()}
        recipe = {"kind": kind, "seed": seed, "rows": int(rows), "options": named}
        with Bar(progress) as bar:
            loader = Loader(self._connection, dataset, False, bar)
            return loader.have_nodes_make("generated", recipe)

    def query(self, program, dataset=None, facts=None, *, progress=None, **options):
        """Submits a query as `submit` does, waits, and returns its `Answer`."""
        return self.submit(program, dataset, facts, **options).wait(progress=progress)

    def submit(
        self,
        program,
        dataset=None,
        facts=None,
        *,
        save_as=None,
        replace=False,
        time_limit=None,
        quota=None,
        **options,
    ):
        """Returns a `Query` at once. Probable mistakes are issued as a `ProgramWarning` each.

        `dataset` is a name or a list of them. If several have one relation, `use` chooses, as in
        {"halo": "sky"}. `facts` maps small inputs to their rows, as in {"galaxy": [42, 43]}, and
        `params` maps parameters to values. `only` lists the relations to return in place of the
        outputs. `save_as` keeps the outputs as a data set, where with `replace` they take the place
        of relations of the same names. The query fails beyond `time_limit` seconds or `quota` bytes.
        """
        submission = {
            **self._submission(program, dataset, facts, **options),
            "request_id": str(uuid.uuid4()),
            "save_as": save_as,
            "replace": replace,
            "time_limit_seconds": time_limit,
            "memory_limit_bytes": quota,
        }
        target = "queries"
        if replace and save_as:
            with contextlib.suppress(NotFound):
                target = path(target, if_match=self._version(save_as))
        status = self._connection.json("POST", target, submission)
        for warning in status["warnings"]:
            warnings.warn(warning["text"], programs.ProgramWarning, stacklevel=2)
        return Query(self._connection, status["id"])

    def explain(self, program, dataset=None, facts=None, **options):
        """The plan that this query would get now."""
        submission = self._submission(program, dataset, facts, **options)
        return self._connection.json("POST", "explain", submission)["plan"]

    def attach(self, id):
        """The `Query` with this id, whoever submitted it."""
        query = Query(self._connection, id)
        query.status()
        return query

    def fetch(self, id: "str | int", folder: "str | os.PathLike") -> dict:
        """Writes a complete query's outputs as Parquet files that say how they were made."""
        return self._command("fetch", str(id), "--format", "parquet", "-D", os.fspath(folder))

    def queries(self):
        """The status of every query on record, newest first."""
        return self._connection.json("GET", "queries")["queries"]

    def _version(self, dataset: str) -> str:
        """What a drop or a replacement names, so that it cannot destroy anything newer."""
        return self._connection.json("GET", path("datasets", dataset, "version"))["version"]

    def _find(self, dataset):
        return next((each for each in self.datasets() if each["name"] == dataset), None)

    def _loader(self, dataset, append, replace, bar):
        existing = self._find(dataset) if append or replace else None
        return self._loader_into(existing, dataset, append, replace, bar)

    def _loader_into(
        self, existing: "dict | None", dataset: str, append: bool, replace: bool, bar: Bar
    ) -> Loader:
        """Appending to a data set that does not exist yet creates it, as a loop needs."""
        version = existing["version"] if existing and replace else None
        return Loader(self._connection, dataset, append and bool(existing), bar, replace, version)

    def _snapshots_in(self, dataset):
        """What an append's source must be told of the snapshots that are loaded."""
        if recorded := dataset["simulation"]:
            loaded = [snapshot["number"] for snapshot in recorded["snapshots"]]
            return {"skip_snapshots": loaded, "recorded": recorded}
        if all(relation["name"] != "scale" for relation in dataset["relations"]):
            return {}
        query = self.submit(_LOADED_SNAPSHOTS, dataset["name"])
        factors = dict(query.wait(progress=False)["scale"].tolist())
        query.drop()
        return {"skip_snapshots": list(factors), "scale_factors": factors}

    def _command(self, *arguments):
        environment = command.environment_for(self._place, self._connection.addresses())
        return command.run(*arguments, environment=environment)

    def _program(self, program):
        if _is_file(program):
            return programs.with_includes(str(program), programs.read(Path(program)))
        if _is_in_library(program):
            return self._connection.json("GET", path("rules", program))
        return programs.with_includes("program", program)

    def _submission(self, program, dataset, facts, only=None, **options):
        source = self._program(program)
        context = programs.context(dataset, **options)
        source, tables = (
            declare(self._connection, source, context, facts) if facts else (source, [])
        )
        encoded = [
            {"relation": table.name, "rows": base64.b64encode(table.block(rows)).decode()}
            for table in tables
            for rows in table.slices()
        ]
        only = [only] if isinstance(only, str) else only
        return {"program": source, "blocks": encoded, "only": only, **context}


def _is_file(program):
    return isinstance(program, os.PathLike) or re.fullmatch(r"[^\n()]+\.dl", program)


def _is_in_library(program):
    return re.fullmatch(r"[\w-]+", program)


def _parameter(value):
    if isinstance(value, bool):
        return str(value).lower()
    return ":".join(map(str, value)) if isinstance(value, (list, tuple)) else value
