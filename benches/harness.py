"""A local cluster that lasts as long as one measurement, and what its processes cost."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BUILT = Path(__file__).parents[1] / "target/release/ogv"
TICKS = os.sysconf("SC_CLK_TCK")


class Cluster:
    def __init__(self, ogv: Path, root: Path) -> None:
        self.ogv, self.root, self.directory = ogv.resolve(), root, root / "cluster"
        self.nodes: list[Any] = []
        self.env = {
            name: value for name, value in os.environ.items() if not name.startswith(("OGV_", "LD_PRELOAD"))
        }
        self.env["OGV_HOME"] = str(root / "home")

    def run(self, *arguments: str | Path) -> str:
        """What an `ogv` command prints. It must succeed."""
        ran = subprocess.run(
            [self.ogv, *arguments], env=self.env, capture_output=True, text=True, check=False
        )
        assert ran.returncode == 0, f"{arguments}: {ran.stderr[-600:]} {ran.stdout[-600:]}"
        return ran.stdout

    def json(self, *arguments: str | Path) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def up(self, *options: str) -> None:
        self.nodes = self.json("cluster", "up", self.directory, *options)["nodes"]
        self.env["OGV_URL"] = self.url(0)

    def down(self) -> None:
        self.run("cluster", "down", self.directory)

    def url(self, first: int) -> str:
        """Every node's, for a client that is at home beside the node with this number."""
        return ",".join(node["url"] for node in self.nodes[first:] + self.nodes[:first])

    def keys(self, names: list[str]) -> list[Path]:
        """Grants an agent's key for each name."""
        files = [self.root / f"{name}.key" for name in names]
        with ThreadPoolExecutor(48) as pool:
            list(
                pool.map(
                    lambda name, file: self.run("key", "new", file, "--agent", "--name", name), names, files
                )
            )
        return files

    def cpu_seconds(self) -> float:
        """Of all the nodes, since they started."""
        stats = (
            Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in self.nodes
        )
        return sum(int(fields[11]) + int(fields[12]) for fields in stats) / TICKS

    def memory_bytes(self, field: str) -> int:
        """The sum over the nodes of `VmRSS`, or of their high-water marks, `VmHWM`."""
        statuses = (Path(f"/proc/{node['pid']}/status").read_text().split() for node in self.nodes)
        return sum(int(words[words.index(f"{field}:") + 1]) << 10 for words in statuses)

    @contextmanager
    def profiled(self, samples: Path | None) -> Iterator[None]:
        """Meanwhile, `perf` writes samples of the nodes' stacks to this file, if one is given."""
        if not samples:
            yield
            return
        pids = ",".join(str(node["pid"]) for node in self.nodes)
        command = ["perf", "record", "-qg", "--event=cpu-clock", "--freq=299", f"--pid={pids}"]
        with subprocess.Popen([*command, f"--output={samples}"]) as perf:
            try:
                yield
            finally:
                perf.terminate()


@contextmanager
def local_cluster(
    ogv: Path, nodes: int = 3, round_trips: str = "0", placement: str = "global"
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="ogv-bench-") as scratch:
        cluster = Cluster(ogv, Path(scratch))
        cluster.up("--nodes", str(nodes), "--round-trips", round_trips, "--placement", placement)
        try:
            yield cluster
        finally:
            cluster.down()


def percentile(values: list[float], percent: float) -> float:
    """By nearest rank, and 0 if there are none."""
    return sorted(values)[min(len(values) - 1, int(len(values) * percent / 100))] if values else 0.0
