"""Branches at scale: how many a second the queue merges, and what open branches and rules cost main.

It starts clusters of its own, and needs the package `ogv`, of the same build as the binary.
"""

import argparse
import asyncio
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import ogv
from harness import BUILT, Cluster, local_cluster

ROUND_TRIPS = "60,100,150"
WRITERS = 400
# A few branches change each file, in lines that are apart.
SHARERS, LINES = 4, 100


def path_of(number: int, directories: int) -> str:
    return f"guarded/d{number % directories}/f{number // (directories * SHARERS)}.py"


def line_of(number: int, directories: int) -> int:
    return 10 + 20 * (number // directories % SHARERS)


def name_of(number: int, directories: int) -> str:
    return f"d{number % directories}/b{number}"


async def open_branches(cluster: Cluster, texts: list[str], directories: int) -> None:
    """Protects the directories, and gives each text an approved branch that puts it in place of one line."""
    admin = await ogv.connect_async(cluster.url(0), key=cluster.root / "admin.key")
    source = "".join(f"value_{line} = compute({line * 7919})\n" for line in range(LINES))
    paths = sorted({path_of(number, directories) for number in range(len(texts))})
    await admin.land(*(ogv.create(path, source) for path in paths), message="Start")
    keys = cluster.keys([f"author-{number}" for number in range(20)])
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda it: cluster.run("protect", f"guarded/d{it}", "--test", "unit"), range(directories)
            )
        )
    authors = [await ogv.connect_async(cluster.url(at % 3), key=key) for at, key in enumerate(keys)]
    work = iter(enumerate(texts))

    async def write(author: ogv.AsyncRepository) -> None:
        for number, text in work:
            name, line = name_of(number, directories), line_of(number, directories)
            await author.start_branch(name)
            branch = author.on(name)
            file = await branch.read(path_of(number, directories))
            await branch.land(file.splice(line, line + 1, text), message=f"Change {number}")
            await admin.approve(name)

    await asyncio.gather(*(write(authors[each % len(authors)]) for each in range(WRITERS)))


def prepare(cluster: Cluster, texts: list[str], directories: int) -> None:
    cluster.run("key", "new", cluster.root / "admin.key", "--name", "reviewer", "--admin")
    asyncio.run(open_branches(cluster, texts, directories))


def queue(options: argparse.Namespace) -> None:
    """Times queues that empty a backlog, with tests of 1 s, and checks every line of the tree."""
    count, directories = options.branches, 20
    faulty = set(random.Random(options.seed).sample(range(count), count // 1000))
    texts = [f"value = {'BROKEN' if number in faulty else number}\n" for number in range(count)]
    with local_cluster(options.ogv, round_trips=ROUND_TRIPS) as cluster:
        prepare(cluster, texts, directories)

        def run(directory: str) -> Any:
            scope = f"guarded/{directory}"
            test = ["sh", "-c", f"sleep 1; ! grep -rq BROKEN {scope}"]
            words = ["queue", scope, f"--prefix={directory}", "--once", f"--jobs={options.jobs}", "--as=unit"]
            return json.loads(cluster.run("--json", *words, "--", *test))

        scopes = [f"d{each}/" for each in range(directories)] if options.each_directory else [""]
        began, spent = time.monotonic(), cluster.cpu_seconds()
        with cluster.profiled(options.profile), ThreadPoolExecutor(len(scopes)) as pool:
            reports = list(pool.map(run, scopes))
        seconds, spent = time.monotonic() - began, cluster.cpu_seconds() - spent

        merged, failed = ([it for report in reports for it in report[kind]] for kind in ("merged", "failed"))
        assert sorted(it["name"] for it in failed) == sorted(name_of(it, directories) for it in faulty)
        assert len(merged) == count - len(faulty)
        cluster.run("clone", cluster.url(0), cluster.root / "copy")
        for number, text in enumerate(texts):
            lines = (
                (cluster.root / "copy" / path_of(number, directories)).read_text().splitlines(keepends=True)
            )
            assert len(lines) == LINES and (lines[line_of(number, directories)] == text) != (number in faulty)
        cluster.run("verify")
        print(
            f"{len(merged) / seconds:.0f} merges a second: {len(merged)} in {len({it['op'] for it in merged})} changes and {seconds:.1f} s,",
            f"with {len(failed)} found at fault, and {1e6 * spent / count:.0f} µs of the nodes' time for each",
        )


def beside(options: argparse.Namespace) -> None:
    """Runs `peak` in turn on a cluster with open branches and 100 rules, and on one with neither."""
    with (
        local_cluster(options.ogv, round_trips=ROUND_TRIPS) as plain,
        local_cluster(options.ogv, round_trips=ROUND_TRIPS) as ruled,
    ):
        prepare(ruled, [f"value = {number}\n" for number in range(options.branches)], 100)
        for seed in range(options.seed, options.seed + options.repeats):
            for name, cluster in ("with neither", plain), ("with both", ruled):
                load = ["bench", f"--rate={options.rate}", "--files=30000", "--seconds=10", f"--seed={seed}"]
                cluster.run(*load, "--setup-only")
                with cluster.profiled(options.profile if cluster is ruled else None):
                    report = cluster.json(*load)
                assert not report["wrong"], report
                print(
                    f"{name}: {report['landed_per_s']:.0f} a second, p99 {report['p99_ms']:.0f} ms, {report['servers']['cpu_us_per_op']:.0f} µs each"
                )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["queue", "beside"])
    parser.add_argument("--ogv", type=Path, default=BUILT)
    parser.add_argument("--branches", type=int, default=9000)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--profile", type=Path, help="where `perf` writes samples of the nodes")
    parser.add_argument("--jobs", type=int, default=8, help="of each queue")
    parser.add_argument("--each-directory", action="store_true", help="run 20 queues, and not one")
    parser.add_argument("--rate", type=int, default=2000, help="of `peak`")
    parser.add_argument("--repeats", type=int, default=3, help="of `peak`")
    arguments = parser.parse_args()
    {"queue": queue, "beside": beside}[arguments.what](arguments)
