"""One process that runs some suites, and is ended if it hangs."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import processes
from processes import Process
from suites import PYTHON_CLIENT, ROOT, Cost, Lane, Suite

JDK = Path(os.environ.get("JAVA_HOME", "")) / "bin"
ARROW_TESTS = ("test_arrow", "test_idioms")
# Tests give one command five minutes, and say more about it than a thread dump does.
LEAST_PATIENCE_SECONDS = 330
LINES_OF_DUMP = 150


@dataclass
class Outcome:
    """What became of one suite, in all the jobs that ran it."""

    has_ended: bool = False
    passed: int = 0
    skipped: list[str] = field(default_factory=list)
    failed: list[tuple[str, str]] = field(default_factory=list)
    cost: Cost = field(default_factory=Cost)


class Job:
    def __init__(self, suites: list[Suite], threads: int, copies: int = 1) -> None:
        self.suites = suites
        self.threads = threads
        self.copies = copies
        self.lane = suites[0].lane
        self.is_wide = self.lane is Lane.COMPUTE and threads > 4
        self.megabytes = max(suite.cost.megabytes for suite in suites)
        self.cpu_seconds = sum(suite.cost.cpu_seconds for suite in suites) / copies
        self.seconds = sum(suite.cost.seconds for suite in suites) / copies
        if self.lane is Lane.COMPUTE:
            longest = max(suite.cost.longest_silence for suite in suites)
            self.seconds = max(self.cpu_seconds / threads, min(longest, self.cpu_seconds))
        self.current: Suite | None = None
        self.closed: list[Suite] = []
        self.running: dict[str, float] = {}
        self.seconds_in: dict[Suite, float] = {}
        self.members: list[Process] = []
        self.detached_cpu_seconds: dict[int, float] = {}
        self.used_megabytes = self.peak_megabytes = self.seen_cpu_seconds = 0.0
        self.silent_seconds = self.opened_at = 0.0
        self.unread = b""
        self.hang = ""
        self.has_failed = False

    def start(self, folder: Path, number: int, outcomes: dict[Suite, Outcome]) -> None:
        self.outcomes = outcomes
        first = self.suites[0]
        self.log = folder / f"{number}-{first.name}.log"
        self.events_file = self.log.with_suffix(".events")
        self.events_file.touch()
        self.events = self.events_file.open("rb")
        settings = {
            "TEST_EVENTS": str(self.events_file),
            "TEST_CLAIMS": str(folder / "claims"),
            "TEST_FILTER": first.pattern,
        }
        if first.name in ARROW_TESTS and "ACCRETE_ARROW_PYTHON" in os.environ:
            settings["ACCRETE_PYTHON"] = os.environ["ACCRETE_ARROW_PYTHON"]
        if first.module == PYTHON_CLIENT:
            settings["PYTHONPATH"] = str(Path(__file__).parent)
        (folder / "claims").mkdir(exist_ok=True)
        self.started_at = time.time()
        with self.log.open("wb") as log:
            self.process = subprocess.Popen(
                self.priority() + self.network() + self.command(),
                cwd=ROOT / first.module,
                env={**os.environ, **settings},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        if self.lane is Lane.COMPUTE:
            processes.lower_session(self.process.pid)

    def network(self) -> list[str]:
        """Tests of stored folders all need the same ports, and would wait for their turns."""
        return processes.own_network() if self.suites[0].has_fixed_ports else []

    def priority(self) -> list[str]:
        if self.lane is not Lane.COMPUTE:
            return []
        return (
            ["chrt", "--idle", "0"]
            if self.is_wide and shutil.which("chrt")
            else ["nice", "-n", "19"]
        )

    def command(self) -> list[str]:
        first, targets = self.suites[0], [suite.target for suite in self.suites]
        if first.module == "bin":
            return [str(ROOT / "bin" / first.target)]
        if first.module == PYTHON_CLIENT:
            scratch = f"--basetemp={os.environ['TMPDIR']}/{self.log.stem.partition('-')[0]}"
            options = ["-p", "pytest_job", "--continue-on-collection-errors", scratch]
            return [str(ROOT / "bin/test-python"), *options, *targets]
        built = ROOT / first.module / "target"
        jars = (built / "test-jars").read_text().strip()
        path = f"{built}/test-classes:{built}/classes:{jars}:{ROOT}/core/target/test-classes"
        flags = ["-ea", f"-Djava.io.tmpdir={os.environ['TMPDIR']}"]
        flags += ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        if self.lane is Lane.COMPUTE:
            flags += [f"-XX:ActiveProcessorCount={self.threads}", "-XX:+UseParallelGC"]
            young = min(4096, 256 * self.threads)
            flags += [f"-Xmn{young}m", f"-Xms{young + 512}m", f"-Xmx{young + 12288}m"]
            flags += [f"-XX:ParallelGCThreads={min(6, self.threads)}"]
            # As in a node. Each planted flaw has the whole system compiled once more.
            flags += ["-XX:FreqInlineSize=70", "-XX:InlineSmallCode=700"]
            flags += ["-XX:+UseTransparentHugePages", "-XX:ReservedCodeCacheSize=1g"]
        else:
            flags += ["-Xms256m", "-Xmx12g"]
        junit = {
            "parallel.enabled": "true",
            "parallel.config.strategy": "fixed",
            # A thread that has forked a test's seeds may wait for the last of them.
            "parallel.config.fixed.parallelism": self.threads + self.threads // 5,
            "timeout.threaddump.enabled": "true",
        }
        flags += [f"-Djunit.jupiter.execution.{key}={value}" for key, value in junit.items()]
        flags += os.environ.get("ACCRETE_TEST_JAVA_OPTIONS", "").split()
        return [
            str(JDK / "java"),
            *flags,
            "-cp",
            path,
            "org.accrete.core.testing.TestJob",
            *targets,
        ]

    def watch(self, members: list[Process], seconds: float) -> None:
        """Notes what its processes have used in these last seconds, and ends them if they hang."""
        self.members = members
        pids = {member.pid for member in members} | {os.getpid()}
        for member in members:
            if member.parent not in pids:
                self.detached_cpu_seconds[member.pid] = member.cpu_seconds
        self.used_megabytes = sum(member.megabytes for member in members)
        self.peak_megabytes = max(self.peak_megabytes, self.used_megabytes)
        cpu_seconds = sum(member.cpu_seconds for member in members)
        used, self.seen_cpu_seconds = max(0, cpu_seconds - self.seen_cpu_seconds), cpu_seconds
        # Time spent waiting for a processor is no sign of a hang.
        wanted = self.lane is Lane.COMPUTE and processes.runnable_threads(members)
        self.silent_seconds += min(seconds, used / wanted) if wanted else seconds
        cost = self.outcomes[self.current or self.suites[0]].cost
        cost.longest_silence = max(cost.longest_silence, self.silent_seconds)
        if self.silent_seconds > self.patience_seconds() and not self.hang:
            self.hang = f"no test began or ended for {self.silent_seconds:.0f} s\n{self.stacks()}"
            self.kill()

    def patience_seconds(self) -> float:
        suite = self.current or self.suites[0]
        expected = suite.cost.longest_silence
        if self.lane is Lane.COMPUTE:
            # It may have had more threads when it was recorded.
            expected = max(expected, suite.cost.cpu_seconds / self.threads / 2)
        patience = max(LEAST_PATIENCE_SECONDS * (1 if suite.is_recorded else 2), 3 * expected)
        return patience * (1 if len(processes.CORES) >= 6 else 4)

    def stacks(self) -> str:
        """Where its own threads wait. The log gets those of every JVM that it started too."""
        pid = self.process.pid
        own = ""
        if self.suites[0].module == PYTHON_CLIENT:
            length = len(processes.read(self.log))
            os.kill(pid, signal.SIGQUIT)
            time.sleep(1)
            own = processes.read(self.log)[length:]
        jvms = {member.pid for member in self.members if member.name == "java"}
        dumps = thread_dumps(jvms | ({pid} if self.suites[0].is_java else set()))
        self.log.with_suffix(".threads").write_text("\n".join(dumps.values()))
        threads = [t for t in dumps.get(pid, "").split("\n\n") if "org.accrete" in t]
        threads.sort(key=lambda thread: not re.search(r"org\.accrete\S*Test\.", thread))
        frames = re.compile(r"\tat (org\.junit|java\.util\.stream|.*\.(invoke|reflect)\.|.*Lambda)")
        for thread in threads:
            own += "\n".join([f for f in thread.splitlines() if not frames.match(f)][:30]) + "\n"
        others = [processes.command_line(m.pid)[:300] for m in self.members if m.pid != pid]
        lines = own.splitlines()[:LINES_OF_DUMP] + [f"still running: {line}" for line in others]
        return "\n".join([*lines, f"Every thread is in {self.log.with_suffix('.threads')}"])

    def kill(self) -> None:
        members = processes.by_job().get(str(self.events_file), [])
        alive = [self.process.pid] if self.process.returncode is None else []
        for pid in alive + [member.pid for member in members]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def read_events(self) -> None:
        *lines, self.unread = (self.unread + self.events.read()).split(b"\n")
        for line in lines:
            at, event, name, detail = line.decode(errors="replace").split("\t")
            self.silent_seconds = 0
            self.note(float(at), event, name, detail.replace("\f", "\n"))

    def note(self, at: float, event: str, name: str, detail: str) -> None:
        if event == "opened":
            self.current = next((s for s in self.suites if s.target == name), self.suites[0])
            self.opened_at = at
            return
        suite = self.current or self.suites[0]
        outcome = self.outcomes[suite]
        if event == "closed":
            self.seconds_in[suite] = self.seconds_in.get(suite, 0) + at - self.opened_at
            self.closed.append(suite)
            self.current = None
        elif event == "started":
            self.running[name] = at
        else:
            self.running.pop(name, None)
            if event == "passed":
                outcome.passed += 1
            elif event == "skipped":
                outcome.skipped.append(re.sub(r"^(Assumption failed|Skipped): ", "", detail))
            else:
                self.has_failed = True
                outcome.failed.append((name, detail))
                print(f"FAILED {suite.key} {name}\n{shorten(detail)}\nSee {self.log}", flush=True)

    def has_ended(self) -> bool:
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        self.read_events()
        if pid:
            self.process.returncode = os.waitstatus_to_exitcode(status)
            self.used_cpu_seconds = usage.ru_utime + usage.ru_stime
        return bool(pid)

    def finish(self) -> Job | None:
        """Records its end, and returns a job for the tests that a hang or a crash kept from it."""
        self.kill()
        self.events.close()
        now, status, first = time.time(), self.process.returncode, self.suites[0]
        output = processes.read(self.log)
        self.outcomes[first].skipped += re.findall(r"^SKIPPED: (.*)", output, re.M)
        rest = [suite for suite in self.suites if suite not in self.closed]
        # pytest ends with 1 if a test failed, and with 5 if there was none.
        expected = (0, 5, int(self.has_failed)) if first.module == PYTHON_CLIENT else (0,)
        if self.hang or self.current or status not in expected or (first.is_java and rest):
            culprit = self.current = self.current or (rest or self.suites)[0]
            can_go_on = bool(self.running)
            tail = "\n".join(output.splitlines()[-60:])
            cause = f"hangs: {self.hang}" if self.hang else f"ended with status {status}\n{tail}"
            self.note(now, "failed", ", ".join(self.running) or "(as a whole)", cause)
            self.seconds_in[culprit] = now - (self.opened_at or self.started_at)
            rest = [suite for suite in rest if can_go_on or suite is not culprit]
        else:
            rest = []
            if first.module == "bin":
                self.note(now, "passed", first.name, "")
        self.share_costs(now)
        return type(self)(rest, self.threads, self.copies) if rest else None

    def share_costs(self, now: float) -> None:
        shares = self.seconds_in or {self.suites[0]: 1}
        cpu_seconds = self.used_cpu_seconds + sum(self.detached_cpu_seconds.values())
        for suite, seconds in shares.items():
            share = (seconds + 0.01) / sum(each + 0.01 for each in shares.values())
            cost = self.outcomes[suite].cost
            cost.seconds += (now - self.started_at) * share
            cost.cpu_seconds += cpu_seconds * share
            cost.megabytes = max(cost.megabytes, self.peak_megabytes)


def thread_dumps(pids: set[int]) -> dict[int, str]:
    dumps = {}
    for pid in pids:
        command = [str(JDK / "jcmd"), str(pid), "Thread.print"]
        try:
            stacks = subprocess.run(command, capture_output=True, text=True, timeout=15).stdout
        except subprocess.TimeoutExpired:
            stacks = "It does not answer."
        dumps[pid] = f"== {pid} {processes.command_line(pid)}\n\n{stacks}"
    return dumps


def shorten(trace: str) -> str:
    noise = re.compile(r"\tat (org\.junit|java\.base/)")
    lines = [line[:2000] for line in trace.splitlines() if not noise.match(line)]
    return "\n".join(trace.splitlines() if trace.startswith("hangs") else lines[:60])
