"""A real overload, as a fault for the checks: the nodes get few cores, and `ogv bench` offers far more than those can do."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

NODES_PER_CORE = 5
LOAD = ["--files=500", "--rate=10000", "--clients=300", "--hot-agents=10", "--hot-rate=100", "--no-digests"]
ONSET_S = 30


class NoOverload(Exception):
    """The fault could not be made, so the run would say nothing of it."""


def confine(pids: Iterable[int], cores: Iterable[int]) -> None:
    """Twice, since a thread may be starting another."""
    for pid in [*pids] * 2:
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def overloaded(
    ogv: str,
    nodes: list[dict[str, Any]],
    status: Callable[[], list[dict[str, Any]]],
    env: Mapping[str, str],
) -> Iterator[None]:
    """Begins once some node makes new work wait. The load is killed at the end, in the middle of its changes."""
    command = [ogv, "bench", "--url", ",".join(node["url"] for node in nodes), *LOAD]
    env, quiet = {**env, "TOKIO_WORKER_THREADS": "2"}, subprocess.DEVNULL
    setup = subprocess.run([*command, "--setup-only"], env=env, capture_output=True, text=True, check=False)
    if setup.returncode:
        raise NoOverload(f"the load could not be set up: {setup.stderr[-500:]}")
    cores, pids = sorted(os.sched_getaffinity(0)), [node["pid"] for node in nodes]
    with subprocess.Popen([*command, "--seconds=600"], env=env, stdout=quiet, stderr=quiet) as load:
        try:
            confine(pids, cores[-1 - len(nodes) // NODES_PER_CORE :])
            deadline = time.monotonic() + ONSET_S
            while not any((node.get("metrics") or {}).get("admission_window") for node in status()):
                if time.monotonic() > deadline:
                    raise NoOverload(f"no node made new work wait within {ONSET_S} s")
                time.sleep(0.3)
            yield
        finally:
            load.kill()
            confine(pids, cores)
