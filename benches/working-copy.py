#!/usr/bin/env python3
"""Times every working-copy command on a small and a large repository, beside a tuned Git.

The two take turns on the same files, disk and cores, and every answer is checked. Choose the cores with
`taskset -c 0-11 benches/working-copy.py`; ogv's three nodes share them. Prints Markdown tables.
"""

import argparse
import json
import os
import random
import resource
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

GIT_TUNING = {
    "feature.manyFiles": "true",
    "core.untrackedCache": "true",
    "core.preloadIndex": "true",
    "checkout.workers": "0",
    "gc.auto": "0",
    "maintenance.auto": "false",
    "init.defaultBranch": "main",
    "user.name": "Bench",
    "user.email": "bench@example.invalid",
}
WORDS = ["let", "mut", "self", "return", "match", "value", "index", "count", "error", "buffer", "=", "{", "}"]
PROJECT_FILES = 500
DIRECTORY_FILES = 12


class Timings:
    """Wall and CPU times of commands, by what they do and which program did it."""

    def __init__(self) -> None:
        self.taken: dict[str, dict[str, list[tuple[float, float]]]] = defaultdict(lambda: defaultdict(list))

    def time(self, work: str, cwd: Path, *command: str | Path) -> str:
        cpu, began = children_cpu(), time.perf_counter()
        output = run(cwd, *command)
        program = "ogv" if command[0] == "ogv" else "git"
        self.taken[work][program].append((time.perf_counter() - began, children_cpu() - cpu))
        return output

    def print(self, title: str) -> None:
        print(
            f"\n{title}, in ms: median (least), and the command's CPU time. Load {os.getloadavg()[0]:.0f}.\n"
        )
        print("| Work | ogv | CPU | Git | CPU |\n|---|---|---|---|---|")
        for work, programs in self.taken.items():
            print(f"| {work} | {cells(programs['ogv'])} | {cells(programs['git'])} |", flush=True)


def cells(runs: list[tuple[float, float]]) -> str:
    if not runs:
        return " | "
    wall, cpu = ([1000 * each for each in column] for column in zip(*runs, strict=True))
    return f"{statistics.median(wall):,.0f} ({min(wall):,.0f}) | {statistics.median(cpu):,.0f}"


def children_cpu() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run(cwd: Path, *command: str | Path, stdin: str | None = None) -> str:
    ran = subprocess.run(command, cwd=cwd, input=stdin, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, f"{command}: {ran.stderr}"
    return ran.stdout


@contextmanager
def repository(scratch: Path) -> Iterator[tuple[Path, str]]:
    """A new directory, and the URL of a new three-node cluster in it."""
    with tempfile.TemporaryDirectory(dir=scratch) as name:
        root = Path(name)
        os.environ["OGV_HOME"] = str(root / "home")
        url = json.loads(run(root, "ogv", "cluster", "up", "cluster", "--json"))["nodes"][0]["url"]
        try:
            yield root, url
        finally:
            run(root, "ogv", "cluster", "down", "cluster")


def line(rng: random.Random) -> str:
    return f"    {' '.join(rng.choices(WORDS, k=4))} v{rng.getrandbits(32):x};\n"


def make_tree(root: Path, files: int, rng: random.Random) -> list[str]:
    pool = [line(rng) for _ in range(50_000)]
    paths = [
        f"p{n // PROJECT_FILES}/src/m{n % PROJECT_FILES // DIRECTORY_FILES}/f{n}.rs" for n in range(files)
    ]
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        lines = min(2300, 10 + int(rng.lognormvariate(3.7, 1.0)))
        (root / path).write_text(line(rng) + "".join(rng.choices(pool, k=lines)))
    return paths


def replace_first_line(file: Path, text: str) -> None:
    file.write_text(text + file.read_text().partition("\n")[2])


def checkouts(times: Timings, root: Path, url: str, repeats: int) -> None:
    # Nothing is deleted meanwhile, since ext4 is slow to use the inodes of files that have just gone.
    for number in range(repeats):
        run(root, "sync", "--file-system", ".")
        times.time("Check out everything", root, "git", "clone", "--shared", "origin.git", f"git{number}")
        run(root, "sync", "--file-system", ".")
        times.time("Check out everything", root, "ogv", "clone", url, f"ogv{number}")
        run(root, "diff", "--recursive", "--brief", "--exclude=.ogv", "tree", f"ogv{number}")
        times.time("Check out one project", root, "ogv", "clone", url, f"part{number}", "--only", "p0")
        run(root, "diff", "--recursive", "--brief", "tree/p0", f"part{number}/p0")
    run(root, "sync", "--file-system", ".")


def one_line(times: Timings, root: Path, path: str, rng: random.Random) -> None:
    ogv, git, other = root / "ogv0", root / "git0", root / "ogv1"
    assert times.time("`status`, clean", ogv, "ogv", "status") == "No changes\n"
    assert times.time("`status`, clean", git, "git", "status", "--short") == ""
    for work, only in [("Land one line", []), ("Land one line, naming the file", [path])]:
        text = line(rng)
        for copy in (ogv, git):
            replace_first_line(copy / path, text)
        assert "+" + text in times.time("`diff`", ogv, "ogv", "diff")
        assert "+" + text in times.time("`diff`", git, "git", "diff")
        landed = json.loads(times.time(work, ogv, "ogv", "land", "-m", "Edit", "--json", *only))
        times.time(work, git, "git", "commit", "-m", "Edit", *(only or ["-a"]))
        times.time("Push that commit", git, "git", "push")
    times.time("`sync`, one file", other, "ogv", "sync")
    times.time("`sync`, one file", root / "git1", "git", "pull")
    assert (
        times.time("`cat`", ogv, "ogv", "cat", path) == (other / path).read_text() == (git / path).read_text()
    )
    times.time("`cat`", git, "git", "show", f"HEAD:{path}")
    assert "+" + text in times.time("`show`", ogv, "ogv", "show", landed["op"])
    times.time("`show`", git, "git", "show")
    for work, options in [("`log -n 10`", ["-n", "10"]), ("`log FILE`", [path])]:
        assert landed["op"][:12] in times.time(work, ogv, "ogv", "log", *options)
        times.time(work, git, "git", "log", *options)
    assert times.time("`ls`", ogv, "ogv", "ls") == times.time("`ls`", git, "git", "ls-files")


def conflict(times: Timings, root: Path, path: str, rng: random.Random) -> None:
    winner, loser, tag = root / "ogv0", root / "ogv1", f"t{rng.getrandbits(32)}"
    times.time("`tag`", winner, "ogv", "tag", tag)
    for copy in (winner, loser):
        replace_first_line(copy / path, text := line(rng))
        landed = json.loads(run(copy, "ogv", "land", "-m", "Rival", "--json"))
    assert text in times.time("`conflicts`", loser, "ogv", "conflicts")
    times.time("`decide`", loser, "ogv", "decide", landed["conflicts"][0], "--keep", landed["op"])
    assert "+" + text in times.time("`diff --from TAG`", winner, "ogv", "diff", "--from", tag)
    assert path in times.time("`watch`, first update", winner, "ogv", "watch", "--after", tag, "-n", "1")
    for copy in (winner, loser):
        run(copy, "ogv", "sync")
        assert (copy / path).read_text().startswith(text)


def switch(times: Timings, root: Path, paths: list[str], repeats: int, rng: random.Random) -> None:
    """Between two branches that each change five files."""
    ogv, git, some = root / "ogv0", root / "git0", rng.sample(paths, 10)
    changes = {name: {path: line(rng) for path in some[at::2]} for at, name in enumerate("ab")}
    for name, texts in changes.items():
        for copy, save in ((ogv, ["land"]), (git, ["commit", "-a"])):
            program = copy.name[:3]
            run(copy, program, "switch", "-c", name)
            for path, text in texts.items():
                replace_first_line(copy / path, text)
            run(copy, program, *save, "-m", "Edit")
            run(copy, program, "switch", "main")
    for name in [*"ab" * repeats, "main"]:
        for copy in (ogv, git):
            times.time("`switch`", copy, copy.name[:3], "switch", name)
            for each, texts in changes.items():
                assert all((copy / it).read_text().startswith(texts[it]) == (each == name) for it in texts)


def large_change(times: Timings, root: Path, paths: list[str], rng: random.Random) -> None:
    ogv, other, some = root / "ogv0", root / "ogv1", paths[: len(paths) // 10]
    for path in some:
        replace_first_line(ogv / path, line(rng))
    times.time("Land a tenth of the files", ogv, "ogv", "land", "-m", "Reformat")
    times.time("`sync` that", other, "ogv", "sync")
    times.time("`mv` a project", ogv, "ogv", "mv", "p0", "moved")
    times.time("Land that move", ogv, "ogv", "land", "-m", "Move")
    run(other, "ogv", "sync")
    run(root, "diff", "--recursive", "--brief", "--exclude=.ogv", ogv, other)


def commands(scratch: Path, files: int, repeats: int, rng: random.Random) -> None:
    times = Timings()
    with repository(scratch) as (root, url):
        paths = make_tree(root / "tree", files, rng)
        times.time("`import`", root, "ogv", "import", "tree", "--url", url)
        run(root, "git", "init", "--bare", "origin.git")
        git = "git --git-dir=origin.git --work-tree=tree"
        times.time("`import`", root, "sh", "-c", f"{git} add . && {git} commit --quiet -m Import")
        run(root / "origin.git", "git", "repack", "-ad", "--window=0")
        checkouts(times, root, url, 3)
        for copy in ("ogv0", "ogv1", "git0", "git1"):
            times.time("First `status`", root / copy, copy[:3], "status")
        for _ in range(repeats):
            one_line(times, root, rng.choice(paths), rng)
        for _ in range(repeats):
            conflict(times, root, rng.choice(paths), rng)
        switch(times, root, paths, repeats, rng)
        large_change(times, root, paths, rng)
        times.print(f"{files:,} files")


def blame(scratch: Path, edits: list[int], repeats: int, rng: random.Random) -> None:
    times, lines, authors = Timings(), [line(rng) for _ in range(2000)], ["author0"] * 2000
    with repository(scratch) as (root, url):
        run(root, "git", "init", "--bare", "history.git")
        history, done = root / "history.git", 0
        for total in edits:
            script = []
            for number in range(done, total + 1):
                at, name = rng.randrange(len(lines)), f"author{number % 50}"
                lines[at], authors[at] = line(rng), name
                text = "".join(lines)
                script.append(
                    f"commit refs/heads/main\ncommitter {name} <a@example.invalid> {number} +0000\n"
                )
                script.append("data 4\nEdit\n" + ("from refs/heads/main^0\n" if 0 < done == number else ""))
                script.append(f"M 100644 inline f\ndata {len(text)}\n{text}\n")
            done = total + 1
            run(history, "git", "fast-import", "--quiet", stdin="".join(script))
            run(history, "git", "gc", "--quiet")
            run(history, "git", "commit-graph", "write", "--reachable", "--changed-paths")
            run(root, "ogv", "git", "import", history, "--url", url)
            found = json.loads(run(root, "ogv", "blame", "f", "--json", "--url", url))["lines"]
            assert [(each["author"].split()[0], each["text"]) for each in found] == list(
                zip(authors, lines, strict=True)
            )
            for _ in range(repeats):
                work = f"`blame` after {total:,} edits"
                assert times.time(work, root, "ogv", "blame", "f", "--url", url).count("\n") == len(lines)
                assert times.time(work, history, "git", "blame", "main", "--", "f").count("\n") == len(lines)
        times.print("One file of 2,000 lines")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ogv", type=Path, default=Path(__file__).parent.parent / "target/release/ogv")
    parser.add_argument("--files", type=int, nargs="*", default=[100, 150_000])
    parser.add_argument("--edits", type=int, nargs="*", default=[1000, 10_000])
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scratch", type=Path, default=Path(tempfile.gettempdir()))
    options = parser.parse_args()
    os.environ["PATH"] = f"{options.ogv.resolve().parent}{os.pathsep}{os.environ['PATH']}"
    os.environ.update(GIT_CONFIG_GLOBAL=os.devnull, GIT_CONFIG_COUNT=str(len(GIT_TUNING)))
    for number, (key, value) in enumerate(GIT_TUNING.items()):
        os.environ.update({f"GIT_CONFIG_KEY_{number}": key, f"GIT_CONFIG_VALUE_{number}": value})
    rng = random.Random(options.seed)
    for files in options.files:
        commands(options.scratch, files, options.repeats, rng)
    if options.edits:
        blame(options.scratch, options.edits, options.repeats, rng)


if __name__ == "__main__":
    main()
