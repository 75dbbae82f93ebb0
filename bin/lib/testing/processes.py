"""The machine, and the processes of each job on it. Without /proc, none are seen."""

from __future__ import annotations

import contextlib
import functools
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_MEGABYTES = os.sysconf("SC_PAGE_SIZE") / 2**20
CORES = set(getattr(os, "sched_getaffinity", lambda _: range(os.cpu_count() or 1))(0))


@dataclass
class Process:
    pid: int
    parent: int
    name: str
    cpu_seconds: float
    megabytes: float


def usable_megabytes() -> float:
    """Whoever is given some of the cores may use that share of the memory."""
    return 0.7 * os.sysconf("SC_PHYS_PAGES") * PAGE_MEGABYTES * len(CORES) / (os.cpu_count() or 1)


def read(file: Path) -> str:
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""


def idle_seconds_by_core() -> dict[int, float]:
    rows = {line.split()[0]: line.split() for line in read(Path("/proc/stat")).splitlines()}
    ticks = {core: rows.get(f"cpu{core}", [])[4:6] for core in CORES}
    return {core: sum(map(int, each)) / TICKS_PER_SECOND for core, each in ticks.items()}


def lower_session(pid: int) -> None:
    """Linux may share the processors among sessions first, whatever their threads' priorities."""
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text("19")


@functools.cache
def own_network() -> list[str]:
    """Words that give the command after them its own loopback, where this user may have one."""
    script = 'PATH=$PATH:/usr/sbin ip link set lo up && exec "$@"'
    words = ["unshare", "--net", "sh", "-c", script, "sh"]
    is_allowed = subprocess.run(["env", *words, "true"], capture_output=True).returncode == 0
    return words if is_allowed else []


def by_job() -> dict[str, list[Process]]:
    """Nodes outlive the command that starts them, so a job's are known by their TEST_EVENTS."""
    found: dict[str, list[Process]] = {}
    for folder in Path("/proc").glob("[0-9]*"):
        events = read(folder / "environ").partition("TEST_EVENTS=")[2].partition("\0")[0]
        head, _, tail = read(folder / "stat").rpartition(")") if events else ("", "", "")
        if tail:
            stat = tail.split()
            cpu_seconds = sum(map(int, stat[11:15])) / TICKS_PER_SECOND
            name, megabytes = head.partition("(")[2], int(stat[21]) * PAGE_MEGABYTES
            process = Process(int(folder.name), int(stat[1]), name, cpu_seconds, megabytes)
            found.setdefault(events, []).append(process)
    return found


def runnable_threads(processes: list[Process]) -> int:
    return sum(") R " in read(t / "stat") for process in processes for t in threads_of(process))


def confine(processes: list[Process], cores: set[int]) -> None:
    for process in processes:
        for thread in threads_of(process):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)


def threads_of(process: Process) -> list[Path]:
    try:
        return list(Path(f"/proc/{process.pid}/task").iterdir())
    except OSError:
        return []


def command_line(pid: int) -> str:
    words = read(Path(f"/proc/{pid}/cmdline")).split("\0")
    return " ".join(word for word in words if len(word) < 200 and not word.startswith("-X"))
