#!/usr/bin/env python3
"""Edits landed a second on one machine: ogv beside `git push` and `git fast-import`.

All work on the same files and cores. Choose the cores with `taskset -c 0-11 benches/git-landing.py`.
Git keeps its default durability, needs no working copy here, and neither signs nor reads back.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BRANCH = "refs/heads/main"
NEW_LINES = 15


def run(*command: str | Path, stdin: bytes | None = None) -> bytes:
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True).stdout


def edited(text: bytes, rng: random.Random) -> bytes:
    """The same number of lines, with a few in a row made anew."""
    lines = text.splitlines(keepends=True)
    count = min(NEW_LINES, len(lines))
    start = rng.randrange(len(lines) - count + 1)
    lines[start : start + count] = [b"        let v%016x = 1;\n" % rng.getrandbits(64) for _ in range(count)]
    return b"".join(lines)


def commit(path: str, text: bytes, parent: str | None) -> bytes:
    """One commit in the language of fast-import."""
    head = f"commit {BRANCH}\ncommitter Bench <bench@example.invalid> 0 +0000\ndata 4\nEdit\n"
    head += f"from {parent}\n" if parent else ""
    return f"{head}M 100644 inline {path}\ndata {len(text)}\n".encode() + text + b"\n"


def commits(repository: Path) -> int:
    return int(run("git", "-C", repository, "rev-list", "--count", BRANCH))


def push_until(clone: Path, paths: list[str], rng: random.Random, end: float) -> int:
    """Reads, edits, commits and pushes. A writer that lost the race fetches and starts again."""
    landed = 0
    while time.monotonic() < end:
        path = rng.choice(paths)
        text = edited(run("git", "-C", clone, "cat-file", "blob", f"{BRANCH}:{path}"), rng)
        run("git", "-C", clone, "fast-import", "--quiet", stdin=commit(path, text, f"{BRANCH}^0"))
        push = subprocess.run(
            ["git", "-C", clone, "push", "origin", BRANCH], capture_output=True, check=False
        )
        if push.returncode == 0:
            landed += 1
        else:
            run("git", "-C", clone, "fetch", "--quiet", "origin", f"+{BRANCH}:{BRANCH}")
    return landed


def git_push(origin: Path, paths: list[str], writers: int, seconds: int) -> float:
    clones = [origin.with_name(f"writer-{writers}-{number}") for number in range(writers)]
    for clone in clones:
        run("git", "clone", "--quiet", "--bare", "--shared", origin, clone)
    before, start = commits(origin), time.monotonic()
    with ThreadPoolExecutor(writers) as pool:
        jobs = [
            pool.submit(push_until, each, paths, random.Random(each.name), start + seconds) for each in clones
        ]
    took, landed = time.monotonic() - start, sum(job.result() for job in jobs)
    assert commits(origin) - before == landed
    return landed / took


def git_fast_import(origin: Path, tree: Path, paths: list[str], count: int) -> float:
    """The stream is written beforehand, and only Git is timed."""
    rng, stream, texts = random.Random(1), origin.with_name("stream"), dict[str, bytes]()
    with stream.open("wb") as out:
        for number, path in enumerate(rng.choices(paths, k=count)):
            texts[path] = edited(texts.get(path) or (tree / path).read_bytes(), rng)
            out.write(commit(path, texts[path], None if number else f"{BRANCH}^0"))
    before, start = commits(origin), time.monotonic()
    with stream.open("rb") as source:
        subprocess.run(["git", "-C", origin, "fast-import", "--quiet"], stdin=source, check=True)
    took = time.monotonic() - start
    assert commits(origin) - before == count
    return count / took


def measure(ogv: Path, scratch: Path, shape: list[str], seconds: int, writers: list[int]) -> None:
    tree, origin, cluster = scratch / "tree", scratch / "origin", scratch / "cluster"
    nodes = json.loads(run(ogv, "cluster", "up", cluster, "--json"))["nodes"]
    try:
        url = ",".join(node["url"] for node in nodes)
        bench: list[str | Path] = [ogv, "bench", "--url", url, "--json", "--shape=simple", *shape]
        run(*bench, "--setup-only")
        run(ogv, "clone", url, tree)
        for count in writers:
            result = json.loads(run(*bench, f"--clients={count}", f"--seconds={seconds}"))
            cost = f"p99 {result['p99_ms']:.1f} ms, generator on {result['generator_cores']:.1f} cores"
            print(f"{result['landed_per_s']:9.0f}  ogv, {count} writers ({cost})", flush=True)
    finally:
        run(ogv, "cluster", "down", cluster)

    paths = sorted(str(path.relative_to(tree)) for path in tree.glob("bench/p*/*/*.rs"))
    run("git", "init", "--quiet", "--bare", "--initial-branch=main", origin)
    for setting in ("gc.auto", "receive.autogc", "maintenance.auto"):
        run("git", "config", "--global", setting, "0")
    git: list[str | Path] = ["git", "-C", tree, f"--git-dir={origin}", f"--work-tree={tree}"]
    run(*git, "add", "bench")
    run(
        *git,
        "-c",
        "user.name=Bench",
        "-c",
        "user.email=bench@example.invalid",
        "commit",
        "--quiet",
        "-m",
        "Base",
    )
    run("git", "-C", origin, "repack", "--quiet", "-ad")
    for count in (1, 64):
        print(f"{git_push(origin, paths, count, seconds):9.1f}  git push, {count} writers", flush=True)
    print(f"{git_fast_import(origin, tree, paths, 30_000):9.0f}  git fast-import")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ogv", type=Path, default=Path(__file__).parents[1] / "target/release/ogv")
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--lines", type=int, help="of every file, in place of the benchmark's uneven sizes")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--writers", type=int, nargs="+", default=[64, 512], help="for ogv")
    arguments = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    print(
        f"Edits landed a second: {arguments.files} files, {cores} cores, {run('git', '--version').decode()}"
    )
    shape = [f"--files={arguments.files}", *([f"--file-lines={arguments.lines}"] if arguments.lines else [])]
    with tempfile.TemporaryDirectory() as scratch:
        os.environ.pop("OGV_KEY", None)
        os.environ.update(OGV_HOME=f"{scratch}/home", GIT_CONFIG_GLOBAL=f"{scratch}/gitconfig")
        measure(arguments.ogv.resolve(), Path(scratch), shape, arguments.seconds, arguments.writers)


if __name__ == "__main__":
    main()
