#!/usr/bin/env python3
"""Times `git push` to ogv beside `ogv land` and Git's own push, and then a mirror with many open branches.

All three take turns at the same small change, in the same tree. Git's own push goes to a bare repository on this disk.
The mirror's lag is the time from the end of a push until Git has it.
"""

import argparse
import importlib
import random
import statistics
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUILT, TICKS, Cluster, local_cluster, percentile

trees = importlib.import_module("working-copy")
EXPORT = ("git", "export", "mirror", "--branch", "main")


def run(cluster: Cluster, folder: str, *command: str | Path) -> str:
    ran = subprocess.run(
        command, cwd=cluster.root / folder, env=cluster.env, capture_output=True, text=True, check=False
    )
    assert ran.returncode == 0, f"{command}: {ran.stderr}"
    return ran.stdout.strip()


def set_up(cluster: Cluster, files: int) -> list[str]:
    root = cluster.root
    (root / "bin").mkdir()
    (root / "bin/git-remote-ogv").symlink_to(cluster.ogv.with_name("git-remote-ogv"))
    cluster.env.update(PATH=f"{root}/bin:{cluster.env['PATH']}", GIT_CONFIG_GLOBAL=f"{root}/gitconfig")
    for name, value in trees.GIT_TUNING.items():
        run(cluster, "", "git", "config", "--global", name, value)
    paths: list[str] = trees.make_tree(root / "clone", files, random.Random(1))
    cluster.run("import", root / "clone")
    cluster.run("clone", cluster.url(0), root / "copy")
    run(cluster, "", cluster.ogv, *EXPORT)
    run(cluster, "", "git", "clone", "--bare", "mirror", "plain")
    for command in "init", "remote add origin ../mirror", "fetch origin", "reset origin/main":
        run(cluster, "clone", "git", *command.split())
    run(cluster, "clone", "git", "config", "remote.origin.pushurl", f"ogv::{cluster.url(0)}")
    return paths


def commit(cluster: Cluster, path: str, text: str) -> None:
    run(cluster, "clone", "git", "reset", "--hard", "origin/main")
    trees.replace_first_line(cluster.root / "clone" / path, text)
    run(cluster, "clone", "git", "commit", "-m", "Edit", path)


def time_pushes(cluster: Cluster, paths: list[str], turns: int) -> None:
    taken = defaultdict(list)

    def timed(what: str, folder: str, *command: str | Path) -> None:
        began = time.perf_counter()
        run(cluster, folder, *command)
        taken[what].append(1000 * (time.perf_counter() - began))

    for _ in range(turns):
        name = f"turn{len(paths)}"
        landed, named, pushed, reviewed = (paths.pop() for _ in range(4))
        trees.replace_first_line(cluster.root / "copy" / landed, "landed\n")
        timed("`ogv land`", "copy", cluster.ogv, "land", "-m", "Edit")
        trees.replace_first_line(cluster.root / "copy" / named, "landed\n")
        timed("`ogv land PATH`", "copy", cluster.ogv, "land", "-m", "Edit", named)
        commit(cluster, pushed, "pushed\n")
        timed("`git push` to main", "clone", "git", "push", "origin", "HEAD:main")
        timed("Git's own push", "clone", "git", "push", "../plain", f"HEAD:{name}")
        commit(cluster, reviewed, "first\n")
        timed("`git push` to a new branch", "clone", "git", "push", "origin", f"HEAD:{name}")
        commit(cluster, reviewed, "second\n")
        timed("`git push` in place of that", "clone", "git", "push", "--force", "origin", f"HEAD:{name}")
        assert cluster.run("cat", pushed).startswith("pushed\n")
        assert cluster.run("cat", reviewed, "--branch", name).startswith("second\n")
    print("| Command | Median, in ms | Least | Most |\n|---|---|---|---|")
    for what, times in taken.items():
        print(
            f"| {what} | {statistics.median(times):.0f} | {min(times):.0f} | {max(times):.0f} |", flush=True
        )


def open_branches(cluster: Cluster, paths: list[str], count: int) -> None:
    def push(number: int) -> None:
        path, blob = paths[number], f"{number}\n".encode()
        head = f"commit refs/bench/{number}\ncommitter B <b@example.invalid> 0 +0000\ndata 4\nEdit\nfrom origin/main^0\n"
        stream = f"{head}M 100644 inline {path}\ndata {len(blob)}\n".encode() + blob
        subprocess.run(
            ["git", "fast-import", "--quiet"], cwd=cluster.root / "clone", input=stream, check=True
        )
        run(
            cluster,
            "clone",
            "git",
            "push",
            f"ogv::{cluster.url(0)}",
            f"refs/bench/{number}:refs/heads/open/{number}",
        )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(push, range(count)))


def time_mirror(cluster: Cluster, paths: list[str], turns: int, *options: str) -> None:
    began, lags = time.monotonic(), defaultdict(list)
    command: list[str | Path] = [cluster.ogv, *EXPORT, "--follow", *options]
    with subprocess.Popen(command, cwd=cluster.root, env=cluster.env, stdout=subprocess.PIPE) as mirror:

        def seconds() -> tuple[float, float, float]:
            fields = Path(f"/proc/{mirror.pid}/stat").read_text().rpartition(")")[2].split()
            return time.monotonic(), (int(fields[11]) + int(fields[12])) / TICKS, cluster.cpu_seconds()

        try:
            assert mirror.stdout and mirror.stdout.readline()
            before = seconds()
            for turn in range(turns):
                for target in "main", f"open/{turn}":
                    path, reference = paths.pop(), "main" if target == "main" else f"branches/{target}"
                    commit(cluster, path, "mirrored\n")
                    run(cluster, "clone", "git", "push", "--force", "origin", f"HEAD:{target}")
                    pushed, blob = time.monotonic(), run(cluster, "clone", "git", "rev-parse", f"HEAD:{path}")
                    if options or target == "main":
                        while run(cluster, "mirror", "git", "rev-parse", f"{reference}:{path}") != blob:
                            time.sleep(0.01)
                        lags["main" if target == "main" else "a branch"].append(time.monotonic() - pushed)
            wall, own, nodes = (now - then for now, then in zip(seconds(), before, strict=True))
        finally:
            mirror.terminate()
    print(
        f"\nThe mirror {' '.join(options) or 'of main alone'}: its first round took {before[0] - began:.1f} s."
    )
    print(
        f"For {2 * turns} pushes in {wall:.0f} s it took {own:.2f} s of a core, and the nodes {nodes:.2f} s."
    )
    for what, times in lags.items():
        print(f"Lag of {what}: {percentile(times, 50):.2f} s, at most {max(times):.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ogv", type=Path, default=BUILT, help="with `git-remote-ogv` beside it")
    parser.add_argument("--files", type=int, default=150_000)
    parser.add_argument("--branches", type=int, default=1000)
    parser.add_argument("--turns", type=int, default=15)
    parser.add_argument("--round-trips", default="0", help="between the regions, as for `ogv cluster up`")
    options = parser.parse_args()
    with local_cluster(options.ogv) as cluster:
        paths = set_up(cluster, options.files)
        open_branches(cluster, paths, options.branches)
        for round_trips in dict.fromkeys(["0", options.round_trips]):
            cluster.up("--round-trips", round_trips)
            print(
                f"\n{options.files:,} files, {options.branches:,} open branches, round trips of {round_trips} ms\n"
            )
            time_pushes(cluster, paths, options.turns)
        time_mirror(cluster, paths, options.turns)
        time_mirror(cluster, paths, options.turns, "--open-branches")


if __name__ == "__main__":
    main()
