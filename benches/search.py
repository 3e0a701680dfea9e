"""Imports source trees, checks that `ogv grep` finds what ripgrep does, and times both.

Usage: search.py DIRECTORY... [--word RARE_WORD] [--nodes 1]
       search.py --made 150000      for the benchmark's own files, checked out for ripgrep
       search.py --beside 50000     what searches of so many files cost the landings of `peak`, on three nodes
"""

import argparse
import json
import re
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import BUILT, Cluster, local_cluster, percentile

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
COSTLY = r"(?-u)[a-m].{18}[n-z].{18}\d{9}"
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


def beside(cluster: Cluster, files: int, pattern: str | None, searchers: int) -> dict[str, object]:
    """One run of the load, while some clients search again and again, with a second's pause."""
    is_over, times = threading.Event(), []
    refusals: list[bytes] = []

    def keep_searching(number: int) -> None:
        command = [str(cluster.ogv), "grep", "-l", "--url", cluster.url(number % 3), pattern or ""]
        while not is_over.wait(1):
            began = time.perf_counter()
            with suppress(subprocess.TimeoutExpired):
                ran = subprocess.run(command, env=cluster.env, capture_output=True, check=False, timeout=5)
                refusals.extend(ran.stderr.splitlines()[:1])
            times.append(1000 * (time.perf_counter() - began))

    with ThreadPoolExecutor(max(searchers, 1)) as pool:
        pool.map(keep_searching, range(searchers))
        try:
            run = cluster.json("bench", "--files", str(files), "--rate=2000", "--seconds=12", "--no-digests")
        finally:
            is_over.set()
    assert not refusals, refusals[0]
    servers = {name: round(run["servers"][name]) for name in ("cpu_us_per_op", "peak_memory_bytes")}
    search = {"search p50": round(percentile(times, 50)), "search max": round(max(times, default=0))}
    return {name: run[name] for name in ("landed_per_s", "p50_ms", "p99_ms")} | servers | search


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trees", type=Path, nargs="*")
    parser.add_argument("--made", type=int, help="how many files")
    parser.add_argument("--beside", type=int, help="how many files")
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
    if options.beside:
        with local_cluster(options.ogv) as cluster:
            print("nobody searches", beside(cluster, options.beside, None, 0), flush=True)
            for node in range(3):
                printed(
                    [cluster.ogv, "grep", "--url", cluster.url(node), options.word], cluster, cluster.root
                )
            print("sieves are kept up", beside(cluster, options.beside, None, 0), flush=True)
            print("three seek a rare word", beside(cluster, options.beside, options.word, 3), flush=True)
            print("twelve run a costly pattern", beside(cluster, options.beside, COSTLY, 12), flush=True)
    if options.made:
        with local_cluster(options.ogv, options.nodes) as cluster:
            cluster.run("bench", "--files", str(options.made), "--rate=1000", "--seconds=5", "--no-digests")
            cluster.run("clone", cluster.url(0), tree := cluster.root / "copy")
            # The longest word of some file is in few others.
            text = cluster.run("cat", cluster.run("find", "*", "--limit=1").strip())
            word = max(re.findall("[a-z]+", text), key=len)
            print(json.dumps({"word": word} | compare(cluster, tree, word, [])))


if __name__ == "__main__":
    main()
