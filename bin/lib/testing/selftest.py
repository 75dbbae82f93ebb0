#!/usr/bin/env python3
"""The runner loses no test and no failure, whatever the tests do. Run by `bin/test selftest`."""

from __future__ import annotations

import contextlib
import io
import os
import socket
import tempfile
import time
import unittest
from pathlib import Path

import main
import processes
import schedule
import suites
from job import Job, Outcome
from suites import PYTHON_CLIENT, Lane, Suite

UNLUCKY_PYTHON = """
import os, time, pytest
def test_crashes(): os._exit(0)
def test_fails(): assert False
def test_hangs(): time.sleep(1000)
def test_passes(): pass
def test_skips(): pytest.skip("no tool")
"""


class Impatient(Job):
    def patience_seconds(self) -> float:
        return 3 if any("hangs" in name for name in self.running) else 300


def sample(name: str, pattern: str = "") -> Suite:
    target = f"org.accrete.core.testing.TestJobSamples${name}"
    return Suite("core", target, name, Lane.CLOCK, pattern=pattern)


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)
        os.environ["TMPDIR"] = scratch.name

    def run_jobs(self, *jobs: Job) -> list[Outcome]:
        outcomes = {suite: Outcome() for each in jobs for suite in each.suites}
        with contextlib.redirect_stdout(io.StringIO()):
            main.run(list(jobs), outcomes, self.folder, time.time())
            self.has_passed = main.summarise(outcomes, self.folder, time.time())
        return list(outcomes.values())

    def assert_unlucky(self, outcome: Outcome, names: list[str], where: str) -> None:
        self.assertEqual(names, [name for name, _ in outcome.failed])
        self.assertIn(where, outcome.failed[2][1])
        self.assertEqual((1, ["no tool"]), (outcome.passed, outcome.skipped))
        self.assertFalse(self.has_passed)

    def test_a_crash_or_a_hang_in_java_hides_nothing(self) -> None:
        batch = [sample("NeverSetUp"), sample("Unlucky"), sample("Many")]
        never, unlucky, many = self.run_jobs(Impatient(batch, 1))
        self.assertEqual((0, 1), (never.passed, len(never.failed)))
        self.assert_unlucky(unlucky, ["crashes()", "fails()", "hangs()"], "Unlucky.hangs(")
        self.assertEqual((100, []), (many.passed, many.failed))

    def test_nor_does_one_in_python(self) -> None:
        file = self.folder / "test_unlucky.py"
        file.write_text(UNLUCKY_PYTHON)
        suite = Suite(PYTHON_CLIENT, str(file), file.stem, Lane.CLOCK)
        (outcome,) = self.run_jobs(Impatient([suite], 1))
        if "no python3 has pytest" not in "".join(outcome.skipped):
            names = ["test_crashes", "test_fails", "test_hangs"]
            self.assert_unlucky(outcome, names, "in test_hangs")

    def test_copies_of_a_job_run_each_test_once(self) -> None:
        many = sample("Many")
        (outcome,) = self.run_jobs(*(Job([many], 1, 3) for _ in range(3)))
        self.assertEqual(100, outcome.passed)
        self.assertTrue(self.has_passed)

    def test_a_pattern_chooses_tests(self) -> None:
        (outcome,) = self.run_jobs(Job([sample("Many", "number 1.$")], 1))
        self.assertEqual(10, outcome.passed)

    def test_a_pattern_that_chooses_nothing_fails(self) -> None:
        self.run_jobs(Job([sample("Many", "misspelt")], 1))
        self.assertFalse(self.has_passed)

    def test_every_suite_is_planned_on_any_machine(self) -> None:
        everything = suites.discover()
        for cores in (1, 2, 32):
            jobs = schedule.plan(everything, cores)
            self.assertEqual(set(everything), {suite for each in jobs for suite in each.suites})

    def test_a_job_that_measures_time_has_its_cores_to_itself(self) -> None:
        alone, clock, compute = (
            Job([Suite("core", "", "", lane)], 1) for lane in (Lane.ALONE, Lane.CLOCK, Lane.COMPUTE)
        )
        for cores, other in ((32, clock), (16, compute)):
            self.assertIsNone(schedule.next_job([alone], [other], cores, 1e6, cores - 1))
            self.assertIsNone(schedule.next_job([other], [alone], cores, 1e6, cores - 1))
        self.assertIs(alone, schedule.next_job([alone], [compute], 32, 1e6, 0))
        alone.seconds, alone.cpu_seconds = 100, 300
        self.assertEqual(24, len(schedule.cores_for_computing([alone, compute], set(range(32)))))
        alone.cpu_seconds = 1200
        self.assertEqual(16, len(schedule.cores_for_computing([alone, compute], set(range(32)))))
        self.assertEqual(32, len(schedule.cores_for_computing([compute], set(range(32)))))

    def test_idle_cores_get_one_helper_for_each_wide_job(self) -> None:
        wide, narrow = (Job([Suite("core", "", "", Lane.COMPUTE)], threads) for threads in (8, 2))
        wide.started_at = narrow.started_at = 0
        helped: set[Suite] = set()
        self.assertIsNone(schedule.helper([narrow, wide], 1e6, 1, helped))
        more = schedule.helper([narrow, wide], 1e6, 10, helped)
        self.assertEqual(wide.suites, more and more.suites)
        self.assertIsNone(schedule.helper([narrow, wide], 1e6, 10, helped))

    def test_jobs_with_fixed_ports_do_not_wait_for_each_other(self) -> None:
        file = self.folder / "test_port.py"
        with socket.create_server(("127.0.0.1", 0)) as taken:
            listen = f"socket.create_server({taken.getsockname()}).close()"
            file.write_text(f"import socket\ndef test_listens(): {listen}\n")
            suite = Suite(PYTHON_CLIENT, str(file), file.stem, Lane.CLOCK, has_fixed_ports=True)
            (outcome,) = self.run_jobs(Job([suite], 1))
        if processes.own_network():
            self.assertEqual([], outcome.failed)


if __name__ == "__main__":
    unittest.main()
