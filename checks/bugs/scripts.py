"""The scripts under `tests/`, and what their first lines say about them."""

import re
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent / "tests"

# Each area's folder and title.
AREAS = {
    "copies": "Working copies",
    "git": "Git",
    "decisions": "Decisions",
    "large": "Large text",
    "undo": "Undo",
    "clients": "Clients",
    "limits": "Crashes and limits",
    "keys": "Keys",
    "backups": "Backups",
    "feed": "The feed and the layout",
    "whole": "Whole changes",
    "branches": "Branches and review",
    "watches": "Watches and history",
    "page": "The web page",
}

# Worst first.
HARMS = ["lost work", "wrong answer", "security", "crash or hang", "broken promise"]

MARK = re.compile(rf"# Known issue: (?P<text>.+) \[(?P<harm>{'|'.join(HARMS)})(?P<race>, race)?\]")


@dataclass(frozen=True)
class Issue:
    text: str
    harm: str
    needs_a_race: bool


@dataclass(frozen=True)
class Script:
    path: Path
    issue: Issue | None
    runs_alone: bool
    is_benchmark: bool
    needs_root: bool

    @staticmethod
    def read(path: Path) -> "Script":
        lines = path.read_text().splitlines()

        def line(start: str) -> str | None:
            return next((it for it in lines if it.startswith(start)), None)

        issue = None
        if mark := line("# Known issue"):
            parts = MARK.fullmatch(mark)
            if not parts:
                raise ValueError(f"{path}: write `# Known issue: TEXT [HARM]`, with a harm from {HARMS}")
            issue = Issue(parts["text"], parts["harm"], bool(parts["race"]))
        return Script(
            path,
            issue,
            runs_alone=bool(line("# Runs alone") or line("# Benchmark")),
            is_benchmark=bool(line("# Benchmark")),
            needs_root=bool(line("# Needs root")),
        )


def is_script(path: Path) -> bool:
    return path.parent.parent == FOLDER and path.parent.name != "helpers" and path.suffix in (".py", ".sh")


def all_scripts() -> list[Script]:
    return [Script.read(path) for path in sorted(FOLDER.glob("*/*")) if is_script(path)]
