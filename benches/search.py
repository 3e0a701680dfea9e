"""Imports source trees, checks that `ogv grep` finds what ripgrep does, and times both.

Usage: search.py DIRECTORY... [--word RARE_WORD] [--nodes 1]
       search.py --made 150000      for the benchmark's own files, checked out for ripgrep
"""

import argparse
import json
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from harness import BUILT, Cluster, local_cluster

# Plain words, classes, anchors, alternatives, other scripts, and patterns that no sieve can help.
SEARCHES = [
    ["return"],
    ["-w", "self"],
    ["-i", "todo|fixme"],
    ["-F", "()"],
    ["-i", "-F", "Copyright (c)"],
    [r"^\s*(pub )?(fn|def|function) \w+_\w+\("],
    [r"\d+\.\d+\.\d+"],
    [r"\bassert\w*\b.*\bNone\b"],
    [r"[ \t]+$"],
    [r"^$"],
    [r"\p{Greek}|\p{Han}|é"],
    ["-i", "ünï|straße"],
    ["-C", "2", "deprecated"],
    ["-l", "import|use"],
    ["-g", "*.md", "-i", "license"],
]
RIPGREP = ["rg", "--no-config", "--hidden", "--no-ignore", "--glob=!.git", "--glob=!.ogv", "--line-number"]


def printed(command: list[str | Path], cluster: Cluster, tree: Path) -> list[bytes]:
    ran = subprocess.run(
        command, cwd=tree, env=cluster.env, stdin=subprocess.DEVNULL, capture_output=True, check=False
    )
    assert ran.returncode in (0, 1), ran.stderr
    return sorted(ran.stdout.split(b"\n"))


def milliseconds(run: Callable[[], object], times: int = 7) -> float:
    def once() -> float:
        began = time.perf_counter()
        run()
        return 1000 * (time.perf_counter() - began)

    return round(statistics.median(once() for _ in range(times)), 1)


def compare(cluster: Cluster, tree: Path, word: str, searches: list[list[str]]) -> dict[str, object]:
    def ours(*search: str) -> list[bytes]:
        return printed([cluster.ogv, "grep", *search], cluster, cluster.root)

    def theirs(*search: str) -> list[bytes]:
        return printed([*RIPGREP, *search], cluster, tree)

    first, lines, different = milliseconds(lambda: ours(word), 1), 0, []
    for search in [[word], *searches]:
        found, expected = ours(*search), theirs(*search)
        lines += len(expected) - 1
        if found != expected:
            different.append([search, [repr(line[:120]) for line in sorted(set(found) ^ set(expected))[:3]]])
    cpu = cluster.cpu_seconds()
    times = {"first": first, "rare word": milliseconds(lambda: ours(word))}
    cpu = round(1000 * (cluster.cpu_seconds() - cpu) / 7, 1)
    times |= {
        "rg": milliseconds(lambda: theirs(word)),
        "by name": milliseconds(lambda: cluster.run("find", "*", "--limit=1")),
    }
    times |= {
        "no word": milliseconds(lambda: ours(r"\d{12}"), 3),
        "rg, no word": milliseconds(lambda: theirs(r"\d{12}"), 3),
    }
    files = len(cluster.run("ls").splitlines())
    return {
        "files": files,
        "lines compared": lines,
        "different": different,
        "ms": times,
        "nodes' CPU ms": cpu,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trees", type=Path, nargs="*")
    parser.add_argument("--made", type=int, help="how many files")
    parser.add_argument("--word", default="quarantine")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--ogv", type=Path, default=BUILT)
    options = parser.parse_args()
    for tree in options.trees:
        with local_cluster(options.ogv, options.nodes) as cluster:
            cluster.run("import", tree, "--ignored")
            print(
                json.dumps({"tree": tree.name} | compare(cluster, tree, options.word, SEARCHES)), flush=True
            )
    if options.made:
        with local_cluster(options.ogv, options.nodes) as cluster:
            cluster.run("bench", "--files", str(options.made), "--rate=1000", "--seconds=5", "--no-digests")
            cluster.run("clone", cluster.url(0), tree := cluster.root / "copy")
            # The longest word of some file is in few others.
            word = max(
                cluster.run("cat", cluster.run("find", "*", "--limit=1").strip()).split(),
                key=lambda it: it.isalpha() * len(it),
            )
            print(json.dumps({"word": word} | compare(cluster, tree, word, [])))


if __name__ == "__main__":
    main()
