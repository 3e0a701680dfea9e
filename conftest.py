"""The running cluster that the Python tests share."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from checks.history.cluster import thread_states


class Cluster:
    """Three nodes in three regions, each a real process. Its own user is the admin."""

    def __init__(self, directory):
        self.directory = directory
        self.home = {"OGV_HOME": str(directory / "home")}
        self.url = ""
        self.nodes = self.json("cluster", "up", directory / "cluster")["nodes"]
        self.url = ",".join(node["url"] for node in self.nodes)

    def env(self, key=None):
        """The environment in which a program uses this cluster: as the admin, or with a key file."""
        others = {name: value for name, value in os.environ.items() if not name.startswith("OGV_")}
        chosen = {"OGV_URL": self.url, "OGV_KEY": key, "TOKIO_WORKER_THREADS": 2}
        return others | self.home | {name: str(value) for name, value in chosen.items() if value}

    def run(self, *args, key=None, cwd=None):
        """What an `ogv` command prints, as bytes. It must succeed."""
        command = ["ogv", *map(str, args)]
        done = subprocess.run(
            command, env=self.env(key), cwd=cwd or self.directory, capture_output=True, check=False
        )
        assert done.returncode == 0, (command, done.stdout, done.stderr)
        return done.stdout

    def json(self, *args, key=None, cwd=None):
        return json.loads(self.run("--json", *args, key=key, cwd=cwd))

    def key(self, name, agent=True):
        """The file of the key with this name, which is granted on first use."""
        file = self.directory / f"{name}.key"
        if not file.exists():
            self.run("key", "new", file, "--name", name, *["--agent"] * agent)
        return file

    def wait_until_ready(self):
        """Until every node hears every other."""
        for asked in self.nodes:
            status = ("--url", asked["url"], "cluster", "status")
            while any(node["health"] != "ready" for node in self.json(*status)["nodes"]):
                pass

    @contextmanager
    def stalled(self):
        """Meanwhile, every node answers, but none can sync its disk."""
        stall = ["strace", "-f", "-qq", "-o", "/dev/null", "-etrace=/sync", "-einject=/sync:delay_enter=100s", "-p"]
        tracers = [subprocess.Popen([*stall, str(node["pid"])]) for node in self.nodes]
        try:
            for node, tracer in zip(self.nodes, tracers):
                while "TracerPid:\t0\n" in Path(f"/proc/{node['pid']}/status").read_text():
                    assert tracer.poll() is None, "strace may not attach to a node; see kernel.yama.ptrace_scope"
                    time.sleep(0.02)
            time.sleep(0.5)
            yield
        finally:
            for tracer in tracers:
                tracer.terminate(), tracer.wait()

    @contextmanager
    def frozen(self, but=0):
        """Meanwhile, no node answers but the first few."""
        for node in self.nodes[but:]:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            # On a busy machine, a process's other threads go on answering until one has run to take the signal.
            for node in self.nodes[but:]:
                while thread_states(node["pid"]) - {"T"}:
                    time.sleep(0.005)
            yield
        finally:
            for node in self.nodes:
                os.kill(node["pid"], signal.SIGCONT)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """One for the whole run, so each test keeps to paths of its own."""
    running = Cluster(tmp_path_factory.mktemp("ogv"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("OGV_HOME", running.home["OGV_HOME"])
        for name in ("OGV_URL", "OGV_KEY", "OGV_LABELS"):
            patch.delenv(name, raising=False)
        yield running
    running.run("cluster", "down", running.directory / "cluster")
