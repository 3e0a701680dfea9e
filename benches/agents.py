"""Times the Python package and `ogv mcp` on small and large inputs, and checks every answer.

It starts a three-node cluster of its own with the `ogv` on PATH, and needs the packages `ogv` and `mcp`.
"""

import argparse
import asyncio
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable
from typing import TypeVar

import mcp
import ogv

T = TypeVar("T")
REPEATS = 5


def source(lines: int) -> str:
    return "".join(f"    let value_{number} = compute({number * 7919});\n" for number in range(lines))


async def rate(repo: ogv.AsyncRepository, directory: str, tasks: int, seconds: float) -> None:
    """Each task reads a file of its own, replaces a line and lands that, over and over."""
    paths = [f"{directory}/{number}" for number in range(tasks)]
    await repo.land(*(ogv.create(path, source(49) + "count = 0;\n") for path in paths), message="Start")
    took: list[float] = []

    async def agent(path: str) -> None:
        count = 0
        while (began := time.perf_counter()) < start + seconds:
            file = await repo.read(path)
            edit = file.replace(f"count = {count};", f"count = {count + 1};")
            landed = await repo.land(edit, message="Count")
            assert landed.files == [ogv.Outcome(path, "applied")]
            took.append(time.perf_counter() - began)
            count += 1
        assert (await repo.read(path)).text == source(49) + f"count = {count};\n"

    start, cpu = time.perf_counter(), time.process_time()
    await asyncio.gather(*map(agent, paths))
    per_second, cost = len(took) / (time.perf_counter() - start), (time.process_time() - cpu) / len(took)
    p99 = statistics.quantiles(took, n=100)[-1]
    print(
        f"{tasks} tasks: {per_second:,.0f} edits/s, p99 {p99 * 1e3:.0f} ms, {cost * 1e6:.0f} µs of CPU an edit"
    )


class Timer:
    def __init__(self, repo: ogv.AsyncRepository, tools: mcp.Client) -> None:
        self.repo, self.tools = repo, tools
        self.times: dict[str, list[float]] = defaultdict(list)

    async def time(self, name: str, call: Awaitable[T]) -> T:
        began = time.perf_counter()
        result = await call
        self.times[name].append(time.perf_counter() - began)
        return result

    async def tool(self, name: str, **arguments: object) -> str:
        result = await self.time(f"mcp {name}", self.tools.call_tool(name, arguments))
        [content] = result.content
        assert content.type == "text" and not result.is_error, content
        return content.text

    async def file(self, path: str, lines: int) -> None:
        repo, text = self.repo, source(lines)
        await repo.land(ogv.create(path, text), message="Start")
        file = await self.time("python read", repo.read(path))
        assert file.text == text
        landed = await self.time("python edit", repo.land(file.replace("value_7 ", "seven "), message="Edit"))
        assert (await self.time("python blame", repo.blame(path)))[7].op == landed.op
        assert "8\t    let seven " in await self.tool("read", path=path)
        op = (await self.tool("edit", path=path, old="value_9 ", new="nine ", message="Edit"))[7:-1]
        assert op in await self.tool("blame", path=path)
        await self.tool("undo", op=op, message="Undo")
        await self.time("python undo", repo.undo(landed.op))
        assert (await repo.read(path)).text == text

    async def directory(self, path: str, files: int) -> None:
        repo, text = self.repo, source(50)
        edits = [ogv.create(f"{path}/python/{number}", text) for number in range(files)]
        await self.time("python land", repo.land(*edits, message="Many"))
        assert len(await self.time("python list", repo.ls(path))) == files
        changes = [{"path": f"{path}/mcp/{number}", "content": text} for number in range(files)]
        await self.tool("land", changes=changes, message="Many")
        assert (await self.tool("list", path=f"{path}/mcp")).startswith(f"{path}/mcp/0\n")
        await repo.latest()
        assert len(await repo.ls(path)) == 2 * files

    async def conflict(self, path: str, contenders: int) -> None:
        repo, lines = self.repo, [f"entry {number}\n" for number in range(contenders)]
        paths = [f"{path}/python", f"{path}/mcp"]
        await repo.land(*(ogv.create(each, "") for each in paths), message="Start")
        files = [await repo.read(each) for each in paths]
        await asyncio.gather(
            *(repo.land(file.append(line), message="Add") for file in files for line in lines)
        )
        [conflict] = await self.time("python conflicts", repo.conflicts(paths[0]))
        await self.time("python decide", repo.decide(conflict, keep_all=True))
        assert len(await self.time("python log", repo.log(paths[0]))) == contenders + 2
        shown = await self.tool("conflicts", path=paths[1])
        assert len(shown.encode()) < 1000
        await self.tool("decide", id=re.findall(r"conflict (\w+)", shown)[0], keep="all", message="Keep all")
        assert "Keep all" in await self.tool("log", path=paths[1])
        await repo.latest()
        for each in paths:
            assert sorted((await repo.read(each)).text.splitlines(keepends=True)) == sorted(lines)


async def measure(seconds: float) -> None:
    repo = await ogv.connect_async()
    for run, tasks in enumerate([1, 64, 256] * 3):
        await rate(repo, f"rate/{run}", tasks, seconds)
    async with mcp.Client(
        mcp.StdioServerParameters(command="ogv", args=["mcp"], env=dict(os.environ))
    ) as tools:
        timer = Timer(repo, tools)
        jobs = [(timer.file, 50, 80_000), (timer.directory, 3, 5_000), (timer.conflict, 2, 1_000)]
        for job, *sizes in jobs:
            for size in sizes:
                timer.times.clear()
                for repeat in range(REPEATS):
                    await job(f"{job.__name__}/{size}/{repeat}", size)
                medians = (
                    f"{name} {statistics.median(took) * 1e3:.1f}" for name, took in timer.times.items()
                )
                print(f"{job.__name__} of {size}, in ms: {', '.join(medians)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5, help="for each run of the rate")
    seconds = parser.parse_args().seconds
    with tempfile.TemporaryDirectory() as directory:
        os.environ["OGV_HOME"] = f"{directory}/home"
        os.environ.pop("OGV_KEY", None)
        started = subprocess.check_output(["ogv", "--json", "cluster", "up", f"{directory}/cluster"])
        try:
            os.environ["OGV_URL"] = json.loads(started)["nodes"][0]["url"]
            asyncio.run(measure(seconds))
        finally:
            subprocess.run(["ogv", "cluster", "down", f"{directory}/cluster"], check=True)


if __name__ == "__main__":
    main()
