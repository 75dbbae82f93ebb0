"""Divides the suites into jobs, and says when each may start.

Jobs that watch a clock run at normal priority, and so few at once that they never fill the machine.
Jobs that only compute run at the lowest priority, and fill the rest. The longest start first.
"""

from __future__ import annotations

import math
import time

from job import ARROW_TESTS, Job
from suites import Lane, Suite

# Short suites share a process, for about this long, since a JVM spends seconds on starting.
BATCH_SECONDS = 40
THREADS_WITH_A_CLOCK = 4


def plan(suites: list[Suite], cores: int) -> list[Job]:
    # No job should take longer than this, or the others would end and leave cores idle.
    share_seconds = max(BATCH_SECONDS, 0.5 * sum(s.cost.cpu_seconds for s in suites) / cores)
    jobs = []
    for batch in batches(suites):
        cost = batch[0].cost
        if batch[0].lane is Lane.COMPUTE:
            cpu_seconds = sum(suite.cost.cpu_seconds for suite in batch)
            threads = min(cores, max(2, math.ceil(cpu_seconds / share_seconds)))
            jobs.append(Job(batch, cores if len(suites) == 1 else threads))
        else:
            copies = 1
            if batch[0].is_java and len(batch) == 1:
                copies = math.ceil(cost.seconds / max(share_seconds, 3 * cost.longest_test_seconds))
                copies = max(1, min(copies, cores // 6))
            jobs += [Job(batch, THREADS_WITH_A_CLOCK, copies) for _ in range(copies)]
    return sorted(jobs, key=lambda job: -job.seconds)


def batches(suites: list[Suite]) -> list[list[Suite]]:
    full: list[list[Suite]] = []
    filling: dict[object, list[Suite]] = {}
    for suite in sorted(suites, key=lambda suite: -suite.cost.seconds):
        apart = suite.module == "bin" or suite.pattern or suite.lane is Lane.ALONE
        kind = suite if apart else (suite.module, suite.lane, suite.name in ARROW_TESTS)
        batch = filling.get(kind)
        if not batch or sum(s.cost.seconds for s in [*batch, suite]) > BATCH_SECONDS:
            batch = filling[kind] = []
            full.append(batch)
        batch.append(suite)
    return full


def cores_wanted(job: Job) -> float:
    """A job with a clock counts for at least two cores, since its needs come in bursts."""
    if job.lane is Lane.COMPUTE:
        return job.threads
    return max(2, job.cpu_seconds / max(job.seconds, 1))


def next_job(
    waiting: list[Job], running: list[Job], cores: int, megabytes: float, idle_cores: float
) -> Job | None:
    if not running:
        return min(waiting, key=lambda job: job.lane is Lane.ALONE)
    if any(job.lane is Lane.ALONE for job in running):
        return None
    free_megabytes = megabytes - sum(max(job.megabytes, job.used_megabytes) for job in running)
    for lane in (Lane.CLOCK, Lane.COMPUTE):
        job = next((job for job in waiting if job.lane is lane), None)
        if job is None or job.megabytes > free_megabytes:
            continue
        beside = [other for other in running if other.lane is lane]
        wanted = sum(map(cores_wanted, beside))
        if lane is Lane.CLOCK:
            if not beside or wanted + cores_wanted(job) <= cores:
                return job
        elif wanted < 0.75 * cores:
            return job
        elif idle_cores >= 1 and all(time.time() - other.started_at > 3 for other in beside):
            return job
    return None
