"""A cluster of real processes on this machine, and the ways to harm it."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .access import GaveUp, ogv_environment
from .record import Json, Recorder


class Cluster:
    def __init__(self, ogv: str, scratch: Path, recorder: Recorder, patience: float) -> None:
        self.ogv, self.scratch, self.recorder, self.patience = ogv, scratch, recorder, patience
        self.directory, self.key = scratch / "cluster", scratch / "home" / "key.json"
        self.nodes: dict[str, Json] = {}
        self.placement = ""
        self.on_urls: Callable[[list[str]], object] = lambda urls: None
        self._killed: set[str] = set()
        self._neglected: str | None = None

    def create(self, nodes: int, placement: str, round_trips: str) -> None:
        self._start("--nodes", str(nodes), "--placement", placement, "--round-trips", round_trips)
        self.placement = placement
        self.refresh()

    def urls(self) -> list[str]:
        """The newest nodes first, so that leaves have clients."""
        return [node["url"] for node in reversed(self.nodes.values())]

    def refresh(self) -> None:
        for node in self.status():
            self.nodes[node["name"]] |= {name: node[name] for name in ("group", "takes_writes", "follows")}
        self.on_urls(self.urls())

    def add(self, count: int) -> None:
        self._start("--nodes", str(count), "--timeout", str(int(self.patience)), verb="add")
        self.refresh()

    def add_readers(self, count: int) -> None:
        """Seatless nodes in the first region, which take their share of its files."""
        lines = (
            f"reader-{n} east 127.0.0.1:{port}\n" for n, port in zip(range(count), free_ports(), strict=False)
        )
        (hosts := self.scratch / "readers.txt").write_text("".join(lines))
        self._start(str(hosts), "--timeout", str(int(self.patience)), verb="add")
        self.command("rebalance", "--timeout", str(int(self.patience)))
        self.refresh()

    def remove(self, name: str) -> None:
        self.command("remove", name, "--timeout", str(int(self.patience)))
        pid, deadline = self.nodes.pop(name)["pid"], time.monotonic() + self.patience
        self.refresh()
        while is_running(pid):
            if time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
                raise GaveUp(f"{name} was removed, and goes on running")
            time.sleep(0.1)

    def command(self, verb: str, *args: str) -> Any:
        done = subprocess.run(
            [self.ogv, "--json", "cluster", verb, str(self.directory), *args],
            env=ogv_environment(self.scratch),
            capture_output=True,
            text=True,
            check=False,
        )
        if done.returncode:
            raise GaveUp(f"ogv cluster {verb} failed: {done.stdout} {done.stderr}")
        return json.loads(done.stdout or "null")

    def status(self) -> list[Json]:
        return list(self.command("status")["nodes"])

    def restart(self) -> None:
        """Starts what was killed. Returns when every node is ready, which a pause or a cut delays."""
        for name, node in self.nodes.items():
            if name not in self._killed and not is_running(node["pid"]):
                self.recorder.add("trouble", what=f"{name} stopped by itself: {last_lines(node['log'])}")
        self._start("--timeout", str(int(self.patience)))
        self._killed.clear()

    def await_all(self, what: str, holds: Callable[[Json], bool]) -> None:
        deadline = time.monotonic() + self.patience
        while waiting := [node for node in self.status() if not holds(node)]:
            if time.monotonic() > deadline:
                raise GaveUp(f"not {what}: {[(n['name'], n['health'], n['alarms']) for n in waiting]}")
            time.sleep(0.1)

    def send(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.nodes[name]["pid"], number)

    def kill(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        self.send(names, number)
        self._killed.update(names)
        while any(is_running(self.nodes[name]["pid"]) for name in names):
            time.sleep(0.01)

    def pause(self, names: list[str]) -> None:
        self.send(names, signal.SIGSTOP)
        while any(thread_states(self.nodes[name]["pid"]) - set("TZ") for name in names):
            time.sleep(0.01)

    def copy_disk(self, name: str, label: str = "old") -> None:
        self.pause([name])
        shutil.copytree(self.nodes[name]["dir"], self.scratch / f"{label}-{name}")
        self.send([name], signal.SIGCONT)

    def wipe(self, name: str) -> None:
        """`cluster up` marks the new disk. But no admin ever comes for the first node that is wiped."""
        shutil.rmtree(self.nodes[name]["dir"])
        self._neglected = self._neglected or name
        if name == self._neglected:
            os.mkdir(self.nodes[name]["dir"], 0o700)

    def roll_back(self, name: str, label: str = "old") -> None:
        """The admin marks that disk, as a newer one may have had a mark since."""
        data = Path(self.nodes[name]["dir"])
        shutil.rmtree(data)
        (self.scratch / f"{label}-{name}").rename(data)
        if name != self._neglected:
            marking = [self.ogv, "node", str(data.parent), "--new-disk"]
            subprocess.run(marking, env=ogv_environment(self.scratch), capture_output=True, check=True)

    def corrupt(self, name: str, part: str, rng: random.Random) -> list[str]:
        """Flips bytes in, or cuts short, a few files beneath `part`. Says what it did."""
        files = sorted(path for path in Path(self.nodes[name]["dir"], part).rglob("*") if path.is_file())
        done = []
        for path in rng.sample(files, min(len(files), 4)):
            content = bytearray(path.read_bytes())
            if not (used := len(content.rstrip(b"\0"))):
                continue
            offset, truncate = rng.randrange(used), rng.random() < 0.25
            content[offset] ^= 1 << rng.randrange(8)
            path.write_bytes(content[:offset] if truncate else content)
            done.append(f"{'cut' if truncate else 'flipped'} {path} at {offset} of {used}")
        return done

    def stop(self) -> None:
        self.send(list(self.nodes), signal.SIGCONT)
        self.command("down")

    def _start(self, *args: str, verb: str = "up") -> None:
        for node in self.command(verb, *args)["nodes"]:
            self.nodes.setdefault(node["name"], {}).update(node)


def free_ports() -> Iterator[int]:
    """Below the range that outgoing connections use, so that a killed node finds its port free."""
    for port in random.sample(range(10_000, 32_000), 22_000):
        with socket.socket() as trial:
            try:
                trial.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


def thread_states(pid: int) -> set[str]:
    states = set()
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.add(stat.read_text().rpartition(")")[2].split()[0])
    return states


def is_running(pid: int) -> bool:
    try:
        return bool(thread_states(pid) - {"Z"})
    except OSError:
        return False


def last_lines(log: str) -> list[str]:
    return Path(log).read_text(errors="replace").splitlines()[-3:]
