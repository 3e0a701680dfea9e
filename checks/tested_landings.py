"""Scripted agents make colliding changes to a real Python project, and land only what they have tested.

Usage: tested_landings.py PROJECT [--agents 20] [--tests ARG...] [--plain]
PROJECT is a checkout of pallets/click, or of another project with a package in src/ and pytest tests in tests/.

Half of the agents rename one shared function everywhere. The others add a caller of it, with a test, in a new file:
no line of that collides with a rename, but together they break the tests. All add to one list too, where lines do
collide. Each agent syncs, merges, mends its change, runs the tests and lands with --if-unchanged, until it has landed.
Then the tests are run on the tree as it was after each landing.
To see that this can fail, give --plain: the agents then land with no condition, and leave the list alone.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BUILT = Path(__file__).parents[1] / "target/release/ogv"
SHARED = re.compile(r"\bshared_helper_\d+\b")
MARKER = re.compile(r"^(<{7}|={7}|>{7}|\|{7}).*\n", re.MULTILINE)


class Trial:
    def __init__(self, options: argparse.Namespace, root: Path) -> None:
        self.options, self.root = options, root
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("OGV_")}
        self.env |= {"OGV_HOME": str(root / "home"), "PYTHONDONTWRITEBYTECODE": "1"}
        self.counts: Counter[str] = Counter()
        self.urls: list[str] = []

    def ogv(self, *arguments: str | Path, cwd: Path | None = None, may_fail: bool = False) -> Any:
        command = [self.options.ogv, "--json", *arguments]
        ran = subprocess.run(command, env=self.env, cwd=cwd, capture_output=True, text=True, check=False)
        assert ran.returncode == 0 or may_fail and ran.returncode == 1, (arguments, ran.stdout, ran.stderr)
        return json.loads(ran.stdout)

    def passes(self, copy: Path) -> bool:
        command = [
            sys.executable,
            "-m",
            "pytest",
            "-qx",
            "-p",
            "no:cacheprovider",
            f"--basetemp={copy}-scratch",
            "tests/agents",
            *self.options.tests,
        ]
        env = self.env | {"PYTHONPATH": os.pathsep.join([str(copy / "src"), self.env.get("PYTHONPATH", "")])}
        ran = subprocess.run(command, env=env, cwd=copy, capture_output=True, text=True, check=False)
        if ran.returncode and not self.options.plain:
            print(copy.name, ran.stdout[-1500:], file=sys.stderr)
        return ran.returncode == 0

    def start(self) -> None:
        nodes = self.ogv("cluster", "up", self.root / "cluster", "--round-trips", "20,30,40")["nodes"]
        self.urls = [node["url"] for node in nodes]
        self.env["OGV_URL"] = self.urls[0]
        self.ogv("import", self.options.project)
        self.ogv("clone", self.urls[0], copy := self.root / "judge")
        (copy / "tests/agents").mkdir()
        (copy / "src/shared.py").write_text("def shared_helper_0():\n    return 42\n")
        (copy / "AGENTS.txt").write_text("Landed:\n")
        add_caller(copy, 0)
        assert self.passes(copy), "the tests fail before any change"
        self.ogv("land", "-m", "Add a function to fight over", cwd=copy)

    def agent(self, number: int) -> str:
        """The token just after its landing."""
        copy, key = self.root / f"agent-{number}", self.root / f"{number}.key"
        self.ogv("key", "new", key, "--name", f"agent-{number}", "--agent")
        self.ogv("clone", self.urls[number % len(self.urls)], copy, "--key", key)
        if not self.options.plain:
            (copy / "AGENTS.txt").write_text((copy / "AGENTS.txt").read_text() + f"agent-{number}\n")
        if number % 2:
            add_caller(copy, number)
        while True:
            merges = self.ogv("sync", "--merge", cwd=copy)["merge"]
            for path in merges:
                merge(copy / path)
            name = called(copy) if number % 2 else f"shared_helper_{number}"
            for file in [copy / "src/shared.py", *(copy / "tests/agents").glob("*.py")]:
                if number % 2 == 0 or file.name == f"test_{number}.py":
                    file.write_text(SHARED.sub(name, file.read_text()))
            if not self.passes(copy):
                assert self.options.plain, f"agent {number} has a broken copy"
            condition = [] if self.options.plain else ["--if-unchanged"]
            landed = self.ogv("land", "-m", f"Agent {number}", *condition, cwd=copy, may_fail=True)
            self.counts.update({"tries": 1, "merged files": len(merges)})
            if "error" not in landed:
                self.counts["held"] += landed["held"]
                return str(landed["op"])
            assert "nothing has landed" in landed["error"]["message"], landed

    def judge(self, ops: list[str]) -> dict[str, Any]:
        copy, broken = self.root / "judge", 0
        for op in ops:
            self.ogv("sync", "--at", op, cwd=copy)
            broken += not self.passes(copy)
        self.ogv("sync", cwd=copy)
        listed = sorted((copy / "AGENTS.txt").read_text().split()[1:])
        is_whole = listed == sorted(f"agent-{number + 1}" for number in range(len(ops)))
        conflicts = len(self.ogv("conflicts")["conflicts"])
        return {
            "landed": len(ops),
            "broken trees": broken + (not self.passes(copy)),
            "each listed once": is_whole,
            "conflicts": conflicts,
        }


def called(copy: Path) -> str:
    return str(SHARED.findall((copy / "src/shared.py").read_text())[0])


def add_caller(copy: Path, number: int) -> None:
    test = f"import shared\n\n\ndef test_it():\n    assert shared.{called(copy)}() == 42\n"
    (copy / f"tests/agents/test_{number}.py").write_text(test)


def merge(file: Path) -> None:
    """Keeps the lines of all sides, and one of those that differ only in the function's name."""
    lines = MARKER.sub("", file.read_text()).splitlines(keepends=True)
    seen = [SHARED.sub("", line) for line in lines]
    file.write_text(
        "".join(line for at, line in enumerate(lines) if line == "\n" or seen[at] not in seen[:at])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("project", type=Path)
    parser.add_argument("--ogv", type=lambda path: Path(path).resolve(), default=BUILT)
    parser.add_argument("--agents", type=int, default=20)
    parser.add_argument("--tests", nargs="*", default=["tests"], help="the project's own, for pytest")
    parser.add_argument("--plain", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ogv-tested-") as root:
        trial, began = Trial(options, Path(root)), time.monotonic()
        try:
            trial.start()
            with ThreadPoolExecutor(options.agents) as pool:
                ops = list(pool.map(trial.agent, range(1, options.agents + 1)))
            seconds = round(time.monotonic() - began)
            result = trial.judge(ops) | trial.counts | {"seconds": seconds}
        finally:
            trial.ogv("cluster", "down", Path(root, "cluster"))
    print(json.dumps(result))
    sys.exit(
        bool(
            result["broken trees"] or result["conflicts"] or result["held"] or not result["each listed once"]
        )
    )


if __name__ == "__main__":
    main()
