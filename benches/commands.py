"""Times searching, landing on a condition, reading the past and handing out keys, through each interface.

Usage: commands.py FILES...   with `ogv` on PATH and the Python package installed. Every answer is checked.
Each repository has that many of the benchmark's files, with five seconds of its history, on three local nodes.
"""

import itertools
import os
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from importlib import import_module
from pathlib import Path
from typing import Any

import ogv

ROOT = Path(__file__).parents[1]
sys.path[:0] = [str(ROOT), str(ROOT / "crates/cli/tests/interfaces")]
ways, conftest = import_module("ways_in"), import_module("conftest")
ROUNDS = 5
WORD, PATH = "zymurgically", "mine/Wanderer.txt"
NUMBERS = itertools.count()

# Each job is a call, and some text that its answer must have.
Jobs = dict[str, tuple[Callable[[], object], str]]


def command_line(me: Any, op: str, when: str, directory: Path) -> Jobs:
    def land() -> object:
        me.run("sync")
        (me.root / "mine/own").write_text(f"{next(NUMBERS)}\n")
        return me.run("land", "-m", "Count", "--if-unchanged")

    return {
        "grep": (lambda: me.run("grep", WORD), PATH),
        "grep, 100 of a common word": (lambda: me.run("grep", "return", "--limit=100"), "return"),
        "grep at an operation": (lambda: me.run("grep", WORD, "--at", op), PATH),
        "find": (lambda: me.run("find", "wanderer"), PATH),
        "read at an operation": (lambda: me.run("cat", PATH, "--at", op), WORD),
        "read at a time": (lambda: me.run("cat", PATH, "--at", when), WORD),
        "log since": (lambda: me.run("log", "--from", op, "-3"), "Later"),
        "log -p -3": (lambda: me.run("log", "-p", "-3"), "patch"),
        "log --grep": (lambda: me.run("log", "--grep", "^Plant", "-1"), "Plant"),
        "log --sponsor": (lambda: me.run("log", "--sponsor", "ada", "-3"), "operations"),
        "diff --stat": (lambda: me.run("diff", "--stat", "--from", op), "later"),
        "sync --merge": (lambda: me.run("sync", "--merge"), "merge"),
        "sync, and land on a condition": (land, "'held': False"),
        "key new": (
            lambda: me.run(
                "key", "new", directory / f"{next(NUMBERS)}", "--name=a", "--agent", "--expires=1h"
            ),
            "op",
        ),
        "key list --sponsor": (lambda: me.run("key", "list", "--sponsor", "ada"), "expires"),
    }


def python(me: Any, op: str, when: str, directory: Path) -> Jobs:
    def land() -> object:
        file = me.repo.at(me.repo.latest()).read("mine/own")
        return me.repo.land(file.write(f"{next(NUMBERS)}\n"), message="Count", if_unchanged=file.token)

    return {
        "grep": (lambda: me.repo.grep(WORD), PATH),
        "grep, 100 of a common word": (lambda: me.repo.grep("return", limit=100), "return"),
        "grep at an operation": (lambda: me.repo.at(op).grep(WORD), PATH),
        "find": (lambda: me.repo.find("wanderer"), PATH),
        "read at an operation": (lambda: me.repo.at(op).read(PATH).text, WORD),
        "read at a time": (lambda: me.repo.at(when).read(PATH).text, WORD),
        "log since": (lambda: me.repo.log(since=op), "Later"),
        "sync, and land on a condition": (land, "saved=True"),
        "key new": (lambda: me.repo.new_key(directory / f"{next(NUMBERS)}", name="a", expires=60), ""),
    }


def http(me: Any, op: str, when: str, _: Path) -> Jobs:
    def land() -> object:
        at = me.call("file", path="mine/own")["token"]
        change = [{"path": "mine/own", "at": at, "text": f"{next(NUMBERS)}\n"}]
        return me.send(
            me.request("drafts", {"message": "Count", "change": change, "if_unchanged": {"since": at}})
        )

    return {
        "grep": (lambda: me.request("search", pattern=WORD), PATH),
        "grep, 100 of a common word": (lambda: me.request("search", pattern="return", limit=100), "return"),
        "grep at an operation": (lambda: me.request("search", pattern=WORD, at=op), PATH),
        "find": (lambda: me.request("search", name="wanderer"), PATH),
        "read at an operation": (lambda: me.request("file", path=PATH, at=op), WORD),
        "read at a time": (lambda: me.request("file", path=PATH, at=when), WORD),
        "log since": (lambda: me.request("log", since=op), "Later"),
        "sync, and land on a condition": (land, "'saved': True"),
    }


def mcp(me: Any, op: str, when: str, _: Path) -> Jobs:
    def land() -> object:
        found = me.call("search", pattern=".+", path="mine/own")
        step = {"path": "mine/own", "old": re.findall(r"\t(.*)", found)[0], "new": f"{next(NUMBERS)}"}
        return me.call("land", message="Count", changes=[step], if_unchanged=found.split()[1])

    return {
        "grep": (lambda: me.call("search", pattern=WORD), PATH),
        "grep, 100 of a common word": (lambda: me.call("search", pattern="return"), "return"),
        "grep at an operation": (lambda: me.call("search", pattern=WORD, at=op), PATH),
        "find": (lambda: me.call("search", name="wanderer"), PATH),
        "read at an operation": (lambda: me.call("read", path=PATH, at=op), WORD),
        "read at a time": (lambda: me.call("read", path=PATH, at=when), WORD),
        "log since": (lambda: me.call("log", since=op), "Count"),
        "sync, and land on a condition": (land, "Landed"),
    }


def page(me: Any, *_: object) -> Jobs:
    def search(text: str) -> object:
        return me.post("/api/search", text=text, path="", regex=False, word=False, case=False)

    return {
        "grep": (lambda: search(WORD), PATH),
        "grep, 100 of a common word": (lambda: search("return"), "return"),
        "find": (lambda: me.post("/api/find", text="wanderer"), PATH),
    }


def measure(cluster: Any, directory: Path, files: str) -> None:
    cluster.run("bench", "--files", files, "--rate=1000", "--seconds=5", "--no-digests")
    key = cluster.key("ada", agent=False)
    repo = ogv.connect(cluster.url, key=key)
    op = repo.land(ogv.create(PATH, f"{WORD}\n"), ogv.create("mine/own", "0\n"), message="Plant").op
    time.sleep(0.1)
    when = datetime.now(UTC).isoformat()
    repo.land(ogv.create("mine/later", ""), message="Later")
    for node in cluster.nodes:  # The first search at each makes its sieves.
        cluster.run("grep", WORD, "--url", node["url"])
    rows: dict[str, dict[str, float]] = {}
    makers: list[Callable[..., Jobs]] = [command_line, python, http, mcp, page]
    for way, jobs in zip(
        [ways.CommandLine, ways.Python, ways.Http, ways.Mcp, ways.Page], makers, strict=True
    ):
        me = way(cluster, key, "mine", directory)
        for name, (call, expected) in jobs(me, op, when, directory).items():
            times = []
            for _ in range(ROUNDS):
                began, answer = time.perf_counter(), call()
                times.append(1000 * (time.perf_counter() - began))
                assert expected in str(answer), (way, name, answer)
            rows.setdefault(name, {})[way.__name__] = statistics.median(times)
        if process := getattr(me, "process", None):
            process.terminate()
    print(f"{files} files, median ms")
    for name, row in rows.items():
        print(f"  {name:30}", *(f"{way} {median:6.1f}" for way, median in row.items()), flush=True)


def main() -> None:
    for files in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as directory:
            cluster = conftest.Cluster(Path(directory))
            os.environ.update(cluster.home)
            try:
                measure(cluster, Path(directory), files)
            finally:
                cluster.run("cluster", "down", Path(directory, "cluster"))


if __name__ == "__main__":
    main()
