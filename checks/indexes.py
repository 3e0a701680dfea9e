"""Rewrites the lists that are made from other files: `python3 -m checks.indexes`.

The known issues and the verdicts on promises come from the marks in the scripts of `checks/bugs`,
and the journal's list of bugs from the `Area:` line of its pages.
"""

import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from checks.bugs.scripts import AREAS, HARMS, all_scripts

TOP = Path(__file__).resolve().parent.parent
BEGIN, END = "<!-- Made by `python3 -m checks.indexes`. -->\n", "<!-- End of what it made. -->\n"

# Each group of promises in docs/promises.md, with the areas whose bugs can break it.
PROMISES = {
    "Saved, same and causal": ["feed", "limits", "backups", "decisions", "undo"],
    "Reads and results": ["clients", "watches", "feed", "large"],
    "Whole and lasting changes": ["whole", "watches", "decisions", "undo", "git"],
    "Decisions and undo": ["decisions", "undo", "large", "page"],
    "Faults and operating": ["feed", "limits", "backups"],
    "Keys": ["keys", "page"],
    "Working copies and agents": ["copies", "clients", "backups", "watches"],
    "Git and search": ["git", "clients", "backups"],
    "Branches": ["branches", "backups"],
    "Reviews, protection and the queue": ["branches", "keys", "page"],
    "Releases": ["backups", "limits"],
}


def under_headings(lines: dict[str, list[str]], areas: Iterable[str]) -> str:
    return "".join(f"\n### {area}\n\n" + "".join(lines[area]) for area in areas if area in lines) + "\n"


def issues(to_top: str) -> list[tuple[str, str]]:
    """Each one's area and line, worst first. Scripts that have the same mark share a line."""
    tests: dict[tuple[str, str, str], list[str]] = {}
    for script in all_scripts():
        if script.issue:
            issue = AREAS[script.path.parent.name], script.issue.harm, script.issue.text
            tests.setdefault(issue, []).append(f"[test]({to_top}{script.path.relative_to(TOP)})")
    return [
        (area, f"- **{harm.capitalize()}.** {text} ({', '.join(tests[area, harm, text])})\n")
        for area, harm, text in sorted(tests, key=lambda issue: HARMS.index(issue[1]))
    ]


def worst_first() -> str:
    return "\n" + "".join(line for _, line in issues("")) + "\n"


def known_issues() -> str:
    lines: dict[str, list[str]] = {}
    for area, line in issues("../"):
        lines.setdefault(area, []).append(line)
    return under_headings(lines, AREAS.values())


def link(title: str, page: str = "") -> str:
    return f"[{title}]({page}#{title.lower().replace(',', '').replace(' ', '-')})"


def verdicts() -> str:
    marked = Counter(area for area, _ in issues(""))
    if left_out := AREAS.keys() - {area for areas in PROMISES.values() for area in areas}:
        raise ValueError(f"say which promises a bug of {left_out} can break")
    rows = ["", "| Promises | Open bugs that can break them |", "|---|---|"]
    for group, areas in PROMISES.items():
        titles = (AREAS[area] for area in areas)
        found = ", ".join(f"{marked[it]} in {link(it, 'known-issues.md')}" for it in titles if marked[it])
        rows.append(f"| {link(group)} | {found or 'None with a script'} |")
    return "\n".join(rows) + "\n\n"


def journal_of_bugs() -> str:
    areas = [*AREAS.values(), "Checks"]
    lines: dict[str, list[str]] = {}
    for page in sorted((TOP / "journal/bugs").glob("*.md")):
        if head := re.match(r"# (?P<title>.+)\n+Area: (?P<area>.+)", page.read_text()):
            if head["area"] not in areas:
                raise ValueError(f"{page}: the area must be one of {areas}")
            lines.setdefault(head["area"], []).append(f"- [{head['title']}]({page.name})\n")
    return under_headings(lines, areas)


LISTS = {
    "README.md": worst_first,
    "docs/known-issues.md": known_issues,
    "docs/promises.md": verdicts,
    "journal/bugs/README.md": journal_of_bugs,
}


def up_to_date(name: str) -> str:
    """That file's text, with its list as it should be."""
    before, rest = (TOP / name).read_text().split(BEGIN)
    return before + BEGIN + LISTS[name]() + rest[rest.index(END) :]


if __name__ == "__main__":
    for name in LISTS:
        (TOP / name).write_text(up_to_date(name))
