#!/usr/bin/env python3
"""Times reads of a long history beside Git, in turns, on a real project that it first imports.

A clone's bytes are those that cross the loopback interface, so nothing else may use that: `unshare --net` sees to it.
"""

import argparse
import subprocess
import time
from pathlib import Path

from harness import BUILT, Cluster, local_cluster

ROUNDS = 3
Command = list[str | Path]


def timed(cluster: Cluster, command: Command) -> tuple[float, bytes]:
    began = time.perf_counter()
    ran = subprocess.run(command, cwd=cluster.root / "copy", env=cluster.env, capture_output=True, check=True)
    return time.perf_counter() - began, ran.stdout


def row(name: str, *columns: list[float]) -> None:
    cells = (", ".join(f"{seconds:.2f}" for seconds in sorted(column)) for column in columns)
    print(f"{name:32}", " | Git ".join(cells), flush=True)


def compare(cluster: Cluster, name: str, *commands: Command) -> list[bytes]:
    """Gives what each command prints."""
    rounds = [[timed(cluster, command) for command in commands] for _ in range(ROUNDS)]
    row(name, *([seconds for seconds, _ in runs] for runs in zip(*rounds, strict=True)))
    return [output for _, output in rounds[-1]]


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0])


def measure(cluster: Cluster, source: Path, phrases: list[str], directories: list[str]) -> None:
    subprocess.run(["git", "clone", "--quiet", "--shared", source, cluster.root / "git"], check=True)
    ogv: Command = [cluster.ogv]
    git: Command = ["git", "-C", cluster.root / "git"]

    def ask(*command: str | Path) -> str:
        return timed(cluster, list(command))[1].decode().strip()

    def has_gits_files() -> bool:
        return not ask(*git, f"--work-tree={cluster.root}/copy", "diff", "--ignore-submodules", "HEAD")

    before = loopback_bytes()
    cluster.run("clone", cluster.url(0), cluster.root / "copy")
    sent = loopback_bytes() - before
    ask("git", "clone", "--bare", "--depth=1", f"file://{source}", cluster.root / "shallow")
    packed = sum(pack.stat().st_size for pack in cluster.root.glob("shallow/objects/pack/*.pack"))
    print(f"{'A clone, MB':32} {sent / 1e6:.1f} | Git {packed / 1e6:.1f}")

    for phrase in phrases:
        log = ["log", "--oneline", "--grep", phrase]
        ours, gits = compare(cluster, f"log --grep {phrase!r}", [*ogv, *log], [*git, *log, "-E"])
        assert ours.count(b"\n") == gits.count(b"\n")
    for directory in directories:
        log = ["log", "--oneline", "--", directory]
        ours, gits = compare(cluster, f"log {directory}", [*ogv, *log], [*git, *log])
        print(f"{'  with so many entries':32}", ours.count(b"\n"), "| Git", gits.count(b"\n"))

    commits = ask(*git, "log", "--first-parent", "--format=%h %cI").splitlines()
    for commit, date in (commits[len(commits) * part // 10].split() for part in (1, 5)):
        token = compare(cluster, f"git at {commit}", [*ogv, "git", "at", commit])[0].decode().strip()
        path = ask(*git, "diff", "--name-only", "--diff-filter=AM", f"{commit}~", commit).splitlines()[0]
        assert ask(*ogv, "cat", path, "--at", token) == ask(*git, "show", f"{commit}:{path}")
        compare(cluster, f"cat --at {date[:10]}", [*ogv, "cat", path, "--at", date])

    old = commits[1000].split()[0]
    ways: list[tuple[Command, str]] = [
        (["--at", ask(*ogv, "git", "at", old)], old),
        ([], commits[0].split()[0]),
    ]
    times: list[list[float]] = [[], [], [], []]
    for _ in range(ROUNDS):
        for way, (cut, commit) in enumerate(ways):
            times[2 * way].append(timed(cluster, [*ogv, "sync", *cut])[0])
            times[2 * way + 1].append(timed(cluster, [*git, "checkout", "--quiet", commit])[0])
    assert has_gits_files()
    row("sync back by 1,000 commits", *times[:2])
    row("sync forward again", *times[2:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repository", type=Path)
    parser.add_argument("--ogv", type=Path, default=BUILT)
    parser.add_argument("--grep", nargs="+", default=["data race in", "runtime"])
    parser.add_argument("--directories", nargs="+", default=["src/net/http", "src/runtime"])
    options = parser.parse_args()
    with local_cluster(options.ogv) as cluster:
        assert not cluster.json("git", "import", options.repository)["clashes"]
        measure(cluster, options.repository.resolve(), options.grep, options.directories)


if __name__ == "__main__":
    main()
