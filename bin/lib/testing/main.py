"""Runs the checks and tests, side by side, and reports every failure.

A NAME is a module, a package, a class, a file of Python tests, lint or lint-scripts. It may hold *,
and may end in :PATTERN, which chooses the tests whose names contain that regular expression.

  bin/test                                        everything that must hold before a release
  bin/test --quick                                what should hold before a merge
  bin/test storage endtoend 'Library*' test_rows
  bin/test 'DrillsTest:LOAD|BLACKOUT' PlantedFlawsTest:LOAD
"""

from __future__ import annotations

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import processes
import schedule
import suites
from job import Job, Outcome
from suites import PYTHON_CLIENT, ROOT, Lane, Suite

LOGS = ROOT / "target/test-logs"
QUICK = ROOT / ".ci/quick-tests"
SECONDS_BETWEEN_REPORTS = 120


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "bin/test", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--quick", action="store_true", help="add what .ci/quick-tests names")
    parser.add_argument("--record", action="store_true", help="update .ci/test-costs.tsv")
    parser.add_argument("--list", action="store_true", help="print the jobs, and run nothing")
    return parser.parse_args()


def build(chosen: list[Suite]) -> None:
    # Built now, so that the end-to-end tests do not start one build inside another.
    users = ("verification", "benchmarks", "cli", PYTHON_CLIENT)
    if any(suite.module in users and suite.lane is not Lane.COMPUTE for suite in chosen):
        subprocess.run([ROOT / "bin/accrete", "--version"], check=True)
    modules = {suite.module for suite in chosen if suite.is_java}
    if modules or any(suite.name == "selftest" for suite in chosen):
        modules.add("core")
        maven = ["bash", "-c", 'root=$0; source "$root/bin/lib/maven.sh"; maven "$@"', str(ROOT)]
        maven += ["--quiet", "--fail-at-end", "--also-make", "--projects", ",".join(modules)]
        goals = ["test-compile", "dependency:build-classpath", "-Dmdep.outputFile=target/test-jars"]
        subprocess.run(maven + goals, check=True)


def run(waiting: list[Job], outcomes: dict[Suite, Outcome], logs: Path, began: float) -> None:
    running: list[Job] = []
    number, idle_cores = 0, 0.0
    helped: set[Suite] = set()
    watched, reported, idle = time.time(), time.time(), processes.idle_seconds_by_core()
    machine = len(processes.CORES), processes.usable_megabytes()
    try:
        while waiting or running:
            while waiting and (job := schedule.next_job(waiting, running, *machine, idle_cores)):
                waiting.remove(job)
                number += 1
                job.start(logs, number, outcomes)
                running.append(job)
            time.sleep(0.2)
            for job in [job for job in running if job.has_ended()]:
                running.remove(job)
                if rest := job.finish():
                    waiting.insert(0, rest)
                for suite in job.suites:
                    if not any(suite in other.suites for other in waiting + running):
                        outcomes[suite].has_ended = True
                        print(f"{clock(began)} {describe(suite, outcomes[suite])}", flush=True)
            if (seconds := time.time() - watched) >= 2:
                members, was_idle, idle = processes.by_job(), idle, processes.idle_seconds_by_core()
                cores = schedule.cores_for_computing(running, processes.CORES)
                idle_cores = sum(idle[core] - was_idle[core] for core in cores) / seconds
                watched += seconds
                for job in running:
                    job.watch(members.get(str(job.events_file), []), seconds)
                    if job.lane is Lane.COMPUTE:
                        processes.confine(job.members, cores)
                if all(job.lane is Lane.ALONE for job in waiting):
                    more = schedule.helper(running, machine[1], idle_cores, helped)
                    waiting += [more] if more else []
            if watched - reported >= SECONDS_BETWEEN_REPORTS:
                reported = watched
                names = " ".join((j.current or j.suites[0]).name.split(".")[-1] for j in running)
                used = f"{sum(job.used_megabytes for job in running) / 1024:.0f} GB used"
                state = f"{len(waiting)} jobs wait, {idle_cores:.0f} cores idle, {used}"
                print(f"{clock(began)} == {state}. Running: {names}", flush=True)
    finally:
        for job in running:
            job.kill()


def clock(began: float) -> str:
    return "{:2.0f}:{:02.0f}".format(*divmod(int(time.time() - began), 60))


def describe(suite: Suite, outcome: Outcome) -> str:
    times = f"{outcome.cost.seconds:6.1f} s {outcome.cost.cpu_seconds:6.0f} cpu s"
    verdict = f"{len(outcome.failed)} FAILED" if outcome.failed else f"{outcome.passed} ok"
    return f"{times} {verdict:>8}  {suite.key}"


def summarise(outcomes: dict[Suite, Outcome], logs: Path, began: float) -> bool:
    """Says the failures again, since a long log is often read only at its end."""
    if len(outcomes) > 15:
        print("== The longest")
        for suite in sorted(outcomes, key=lambda suite: -outcomes[suite].cost.seconds)[:15]:
            print(describe(suite, outcomes[suite]))
    skipped = [reason for outcome in outcomes.values() for reason in outcome.skipped]
    if skipped:
        print("== Skipped. On Debian, .ci/run installs every tool. CONTRIBUTING.md lists the data.")
        print("\n".join(f"  - {reason}" for reason in sorted(set(skipped))))
    failed = [(suite, *each) for suite, outcome in outcomes.items() for each in outcome.failed]
    for suite, outcome in outcomes.items():
        is_empty = not (outcome.passed or outcome.failed or outcome.skipped)
        if is_empty and (suite.pattern or suite.is_java):
            failed.append((suite, suite.pattern, "no such test was found"))
    for suite, name, detail in failed:
        print(f"FAILED {suite.key} {name[:200]}: {' '.join(detail.splitlines()[:3])[:400]}")
    passed = sum(outcome.passed for outcome in outcomes.values())
    cpu_seconds = sum(outcome.cost.cpu_seconds for outcome in outcomes.values())
    print(f"== The tests used {cpu_seconds:.0f} s of processor time. Their output is in {logs}")
    counts = f"{passed} passed, {len(failed)} failed, {len(skipped)} skipped"
    print(f"{counts} in {time.time() - began:.0f}s")
    return not failed and passed + len(skipped) > 0


def main() -> int:
    began, options, everything = time.time(), arguments(), suites.discover()
    names = options.names
    if options.quick:
        names += [line for line in QUICK.read_text().splitlines() if line and line[0] != "#"]
    chosen = suites.select(everything, names) if names else everything
    jobs = schedule.plan(chosen, len(processes.CORES))
    if options.list:
        for job in jobs:
            print(f"{job.lane.name} {job.seconds:.0f} s, {job.threads} threads:", end=" ")
            print(*(suite.key for suite in job.suites))
        return 0
    try:
        build(chosen)
    except subprocess.CalledProcessError:
        print("== The build failed, and no test ran")
        return 1
    for old in LOGS.glob("*"):
        if began - old.stat().st_mtime > 24 * 3600:
            shutil.rmtree(old, ignore_errors=True)
    logs = LOGS / f"{time.strftime('%m%d-%H%M%S')}-{os.getpid()}"
    logs.mkdir(parents=True)
    outcomes = {suite: Outcome() for suite in chosen}
    for ending in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, lambda *_: sys.exit(1))
    os.environ["TMPDIR"] = scratch = tempfile.mkdtemp(prefix="t")
    try:
        run(jobs, outcomes, logs, began)
    finally:
        shutil.rmtree(scratch, ignore_errors=True)
        known = {suite.key for suite in everything}
        costs = {key: cost for key, cost in suites.read_costs().items() if key in known}
        for suite, outcome in outcomes.items():
            if outcome.has_ended and outcome.passed and not outcome.failed and not suite.pattern:
                costs[suite.key] = outcome.cost
        suites.write_costs(costs, suites.COSTS if options.record else logs / suites.COSTS.name)
    return 0 if summarise(outcomes, logs, began) else 1


if __name__ == "__main__":
    sys.exit(main())
