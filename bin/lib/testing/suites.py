"""What there is to test, and what each part cost when it was last recorded."""

from __future__ import annotations

import re
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
COSTS = ROOT / ".ci/test-costs.tsv"
PYTHON_CLIENT = "clients/python"

IS_TEST = re.compile(r"^  @(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate)\b", re.M)
ONLY_COMPUTES = re.compile(r"\.verification\.(reference|simulator|language|model)\.")
HAS_A_CLOCK = re.compile(r"@Timeout|assertTimeout|System\.nanoTime")
USES_A_STORED_ADDRESS = re.compile(r"\b(StoredAddress|stored_node)\b")


class Lane(Enum):
    COMPUTE = "never looks at a clock, and so takes the processor time that others leave"
    CLOCK = "may have timeouts or real processes, and must get a processor when it asks"
    ALONE = "measures by the wall clock, or needs cores of its own to end in time"


SCRIPTS = {"lint": Lane.COMPUTE, "lint-scripts": Lane.CLOCK, "lib/testing/selftest.py": Lane.CLOCK}


@dataclass
class Cost:
    seconds: float = 0
    cpu_seconds: float = 0
    # Seconds in which no test began or ended, less those spent waiting for a processor.
    longest_silence: float = 0
    megabytes: float = 0


@dataclass(eq=False)
class Suite:
    """A Java test class, a file of Python tests, or a script."""

    module: str
    target: str
    name: str
    lane: Lane
    cost: Cost = field(default_factory=Cost)
    is_recorded: bool = False
    pattern: str = ""
    has_fixed_ports: bool = False

    @property
    def key(self) -> str:
        return f"{self.module}/{self.name}"

    @property
    def is_java(self) -> bool:
        return self.module not in (PYTHON_CLIENT, "bin")


def discover() -> list[Suite]:
    suites = [Suite("bin", script, Path(script).stem, kind) for script, kind in SCRIPTS.items()]
    for module in re.findall(r"<module>([^</]+)</module>", (ROOT / "pom.xml").read_text()):
        sources = ROOT / module / "src/test/java"
        for file in sorted(sources.rglob("*.java")):
            text = file.read_text(encoding="utf-8")
            is_base = f"abstract class {file.stem} " in text
            if not is_base and (file.stem.endswith("Test") or IS_TEST.search(text)):
                target = ".".join(file.relative_to(sources).with_suffix("").parts)
                suites.append(Suite(module, target, target.split(".", 3)[-1], lane(target, text)))
                suites[-1].has_fixed_ports = bool(USES_A_STORED_ADDRESS.search(text))
    for file in sorted((ROOT / PYTHON_CLIENT / "tests").glob("test_*.py")):
        suites.append(Suite(PYTHON_CLIENT, f"tests/{file.name}", file.stem, Lane.CLOCK))
        suites[-1].has_fixed_ports = bool(USES_A_STORED_ADDRESS.search(file.read_text("utf-8")))
    costs = read_costs()
    for suite in suites:
        suite.is_recorded = suite.key in costs
        suite.cost = costs.get(suite.key) or guess_cost(suite)
    return suites


def lane(java_class: str, source: str) -> Lane:
    if '@Tag("alone")' in source:
        return Lane.ALONE
    if ONLY_COMPUTES.search(java_class) and not HAS_A_CLOCK.search(source):
        return Lane.COMPUTE
    return Lane.CLOCK


def guess_cost(suite: Suite) -> Cost:
    if suite.is_java and suite.module != "verification":
        return Cost(4, 6, 4, 1000)
    if ".endtoend." in suite.target:
        return Cost(200, 500, 60, 3000)
    return Cost(60, 120, 60, 2000)


def select(suites: list[Suite], words: list[str]) -> list[Suite]:
    """Each word is a module, a package or a suite, and may end in :PATTERN to choose tests."""
    patterns: dict[Suite, list[str]] = {}
    for word in words:
        name, _, pattern = word.partition(":")
        wanted = re.escape(name.removesuffix(".py").replace("/", ".")).replace(r"\*", r"\w*")
        found = [s for s in suites if re.search(rf"\.{wanted}\.", f".{s.key.replace('/', '.')}.")]
        found = [suite for suite in suites if suite.module == name] or found
        if not found:
            raise SystemExit(f"error: no module, package or test is called {name}. See --help.")
        for suite in found:
            patterns.setdefault(suite, []).append(pattern)
    for suite, alternatives in patterns.items():
        suite.pattern = "|".join(alternatives) if all(alternatives) else ""
    return list(patterns)


def read_costs() -> dict[str, Cost]:
    rows = [line.split("\t") for line in COSTS.read_text().splitlines() if line[0] != "#"]
    return {row[0]: Cost(*map(float, row[1:])) for row in rows}


def write_costs(costs: dict[str, Cost], file: Path) -> None:
    lines = ["# suite\tseconds\tprocessor seconds\tlongest silence\tMB. See bin/test --record."]
    for key, cost in sorted(costs.items()):
        times = f"{cost.seconds:.1f}\t{cost.cpu_seconds:.1f}\t{cost.longest_silence:.1f}"
        lines.append(f"{key}\t{times}\t{cost.megabytes:.0f}")
    file.write_text("\n".join(lines) + "\n")
