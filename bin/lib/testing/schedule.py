"""Divides the suites into jobs, and says when each may start.

Jobs that watch a clock run at normal priority, and so few at once that they never fill the machine.
Jobs that only compute fill the rest. Of those, the few that divide among many threads have the
lowest priority, so that they end last, with every core busy. Otherwise the longest start first.
A job that measures time runs beside no other that has a clock, and has cores to itself: two and a
half times as many as it uses, up to 16, or all of a small machine.
"""

from __future__ import annotations

import math
import time

from job import ARROW_TESTS, Job
from suites import Lane, Suite

# Short suites share a process, for about this long, since a JVM spends seconds on starting.
BATCH_SECONDS = 40
SHARE_WITH_A_CLOCK = 0.75
CORES_FOR_MEASURING = 16


def plan(suites: list[Suite], cores: int) -> list[Job]:
    def half_the_time(suites: list[Suite]) -> float:
        return max(BATCH_SECONDS, sum(suite.cost.cpu_seconds for suite in suites) / cores / 2)

    computing = [suite for suite in suites if suite.lane is Lane.COMPUTE]
    jobs = []
    for batch in batches(suites):
        cost = batch[0].cost
        if batch[0].lane is Lane.COMPUTE:
            threads = math.ceil(sum(s.cost.cpu_seconds for s in batch) / half_the_time(computing))
            jobs.append(Job(batch, cores if len(suites) == 1 else min(cores, max(2, threads))))
        else:
            copies = 1
            if batch[0].is_java and len(batch) == 1 and batch[0].is_recorded:
                seconds = max(half_the_time(suites), 2 * cost.longest_silence)
                copies = max(1, min(math.ceil(cost.seconds / seconds), cores // 4))
            jobs += [Job(batch, 4 if cores >= 12 else 2, copies) for _ in range(copies)]
    return sorted(jobs, key=lambda job: -job.seconds)


def batches(suites: list[Suite]) -> list[list[Suite]]:
    full: list[list[Suite]] = []
    filling: dict[object, list[Suite]] = {}
    for suite in sorted(suites, key=lambda suite: -suite.cost.seconds):
        apart = suite.module == "bin" or suite.pattern or suite.lane is Lane.ALONE
        apart = apart or suite.has_fixed_ports
        kind = suite if apart else (suite.module, suite.lane, suite.name in ARROW_TESTS)
        batch = filling.get(kind)
        if not batch or sum(s.cost.seconds for s in [*batch, suite]) > BATCH_SECONDS:
            batch = filling[kind] = []
            full.append(batch)
        batch.append(suite)
    return full


def cores_wanted(job: Job) -> float:
    if job.lane is Lane.COMPUTE:
        return 0 if job.is_wide else job.threads
    # Its needs come in bursts.
    return max(1.5, job.cpu_seconds / max(job.seconds, 1))


def cores_for_computing(running: list[Job], cores: set[int]) -> set[int]:
    wanted = sum(math.ceil(2.5 * cores_wanted(job)) for job in running if job.lane is Lane.ALONE)
    return set(sorted(cores)[min(wanted, CORES_FOR_MEASURING) :])


def helper(
    running: list[Job], megabytes: float, idle_cores: float, helped: set[Suite]
) -> Job | None:
    """One more process for the tests that a wide job has not begun, when nothing else is left."""
    settled = time.time() - max((job.started_at for job in running), default=0) > 20
    free_megabytes = megabytes - sum(max(job.megabytes, job.used_megabytes) for job in running)
    for job in running if settled and idle_cores > 4 else []:
        can_share = job.is_wide and job.suites[0].is_java and job.suites[0] not in helped
        if can_share and job.megabytes <= free_megabytes:
            helped.add(job.suites[0])
            return Job(job.suites, job.threads)
    return None


def next_job(
    waiting: list[Job], running: list[Job], cores: int, megabytes: float, idle_cores: float
) -> Job | None:
    if not running:
        return min(waiting, key=lambda job: job.lane is Lane.ALONE)
    has_spare_cores = cores >= 1.5 * CORES_FOR_MEASURING
    if any(job.lane is Lane.ALONE for job in running):
        if not has_spare_cores:
            return None
        waiting = [job for job in waiting if job.lane is Lane.COMPUTE]
        idle_cores = 0
    elif has_spare_cores and all(job.lane is not Lane.CLOCK for job in waiting + running):
        if alone := [job for job in waiting if job.lane is Lane.ALONE]:
            return alone[0]
    free_megabytes = megabytes - sum(max(job.megabytes, job.used_megabytes) for job in running)
    for lane, is_wide in ((Lane.CLOCK, False), (Lane.COMPUTE, True), (Lane.COMPUTE, False)):
        job = next((job for job in waiting if (job.lane, job.is_wide) == (lane, is_wide)), None)
        if job is None or job.megabytes > free_megabytes:
            continue
        beside = [other for other in running if other.lane is lane]
        wanted = sum(map(cores_wanted, beside))
        quiet_seconds = time.time() - max((other.started_at for other in beside), default=0)
        if lane is Lane.CLOCK:
            # Most begin by starting a cluster, which is when they need most.
            fits = wanted + cores_wanted(job) <= SHARE_WITH_A_CLOCK * cores and quiet_seconds > 1
            fits |= len(beside) < cores / 2 < idle_cores and quiet_seconds > 10
        else:
            fits = is_wide or wanted < cores / 2 or (idle_cores >= 1 and quiet_seconds > 2)
        if fits or not beside:
            return job
    return None
