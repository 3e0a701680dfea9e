"""Changes of layout under load. Each may meet a crash or a lost disk half-way, and must finish when it is run again."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from .access import GaveUp
from .cluster import Cluster
from .project import Project
from .record import Json

MOST_ADDED = 6


class Layouts:
    def __init__(self, cluster: Cluster, project: Project, rng: random.Random) -> None:
        self.cluster, self.project, self.rng = cluster, project, rng
        self._first = set(cluster.nodes)

    def rebalance(self) -> Json:
        nodes, rng = self.cluster.nodes, self.rng
        name = rng.choice(sorted(nodes))
        choices = [[], ["--hot", self.project.pick(rng, "hot")]]
        if sum(node["region"] == nodes[name]["region"] for node in nodes.values()) > 1:
            choices.append(["--drain", name])
        return self._rebalance(rng.choice(choices))

    def grow(self) -> Json:
        if len(self.cluster.nodes) < len(self._first) + MOST_ADDED:
            self.cluster.add(self.rng.choice((1, 2, 3)))
        return self._rebalance([])

    def shrink(self) -> Json:
        """Removes a node that serves files, running or dead."""
        cluster = self.cluster
        if not self._removable():
            cluster.add(1)
            cluster.command("rebalance", "--timeout", str(int(cluster.patience)))
        name = self.rng.choice(self._removable())
        if dead := self.rng.random() < 0.5:
            cluster.kill([name])
        cluster.remove(name)
        return {"nodes": [name], "dead": dead}

    def retire(self) -> Json:
        """Leaves every region a group that takes its writes, so it does nothing to a regional cluster."""
        cluster = self.cluster
        if cluster.placement == "regional":
            return {"nodes": []}
        if len(self._writing()) < 2:
            cluster.add(3)
        cluster.command("retire", "--group", str(group := self.rng.choice(self._writing())))
        cluster.refresh()
        return {"nodes": [], "group": group}

    def _writing(self) -> list[int]:
        return sorted({node["group"] for node in self.cluster.nodes.values() if node["takes_writes"]})

    def _removable(self) -> list[str]:
        nodes = self.cluster.nodes
        return sorted(name for name in nodes.keys() - self._first if nodes[name]["group"] is None)

    def _rebalance(self, options: list[str]) -> Json:
        cluster = self.cluster
        command = ["rebalance", "--timeout", str(int(cluster.patience)), *options]
        names = self.rng.sample(sorted(cluster.nodes), self.rng.choice((0, 1)))
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(cluster.command, *command)
            time.sleep(self.rng.random())
            cluster.kill(names)
            for name in (wiped := names * self.rng.choice((0, 1))):
                cluster.wipe(name)
            cluster.restart()
            try:
                first.result()
            except GaveUp as trouble:
                if not names or '"retryable":true' not in str(trouble):
                    raise
                cluster.command(*command)
        cluster.refresh()
        return {"nodes": names, "options": options, "wiped": wiped}
