"""Imports a Git repository into nine nodes, and lands and decides colliding changes while they fail.

It then requires that no line is lost or doubled, that every region verifies before and after a view is rebuilt,
and that a backup restores to the same digests.
"""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath

import ogv

from ..history.access import GaveUp
from ..history.cluster import Cluster
from ..history.record import Json, Recorder, load
from .account import Account, lines_of
from .authors import BUSY_LINES, LIST, Agent, Author, Person, Refused, Scene, command

AGENTS, PEOPLE, BUSY_FILES = 6, 3, 4
PATIENCE_S = 120
LAST_ROUNDS = 30


def busy_names(files: list[ogv.Content], rng: random.Random) -> list[str]:
    """Of plain text files, in directories that have no others beneath them."""
    paths = [PurePosixPath(file.path) for file in files]
    names = Counter(path.name for path in paths)
    upper = {above for path in paths for above in path.parent.parents} | {PurePosixPath()}
    fit = [
        path.name
        for path, file in zip(paths, files, strict=True)
        if names[path.name] == 1 and path.parent not in upper and file.data.isascii()
        if file.text.count("\n") > BUSY_LINES and file.text.endswith("\n")
        if not any(odd in file.text for odd in ("\r", "\0", "======="))
    ]
    if len(fit) < BUSY_FILES:
        raise GaveUp(f"the repository needs {BUSY_FILES} text files in directories")
    return rng.sample(fit, BUSY_FILES)


def harm(cluster: Cluster, rng: random.Random, seconds: float) -> Counter[str]:
    deadline, deck, done = time.monotonic() + seconds, list[str](), Counter[str]()
    while time.monotonic() < deadline:
        time.sleep(rng.uniform(1, 3))
        deck = deck or rng.sample(["kill", "pause", "cut"], 3)
        kind, names = deck.pop(), rng.sample(sorted(cluster.nodes), rng.randint(1, 3))
        cluster.recorder.add("fault", kind=kind, nodes=names)
        if kind == "cut":
            cluster.command("cut", cluster.nodes[names[0]]["region"])
        elif kind == "kill":
            cluster.kill(names)
        else:
            cluster.pause(names)
        time.sleep(rng.uniform(2, 7))
        cluster.command("heal")
        cluster.send(names, signal.SIGCONT)
        cluster.restart()
        cluster.recorder.add("recovery")
        done[kind] += 1
    return done


def work(author: Author, stop: threading.Event) -> None:
    try:
        while not stop.is_set():
            author.step()
    except (GaveUp, Refused) as trouble:
        author.scene.cluster.recorder.add("trouble", what=f"{author.name}: {trouble}")


def decide_the_rest(agent: Agent) -> int:
    """Keeps all where it can, which excuses no line. Gives how many conflicts stay open."""
    for turn in range(LAST_ROUNDS):
        agent.repo.latest()
        if not (conflicts := agent.repo.conflicts()):
            break
        for conflict in conflicts:
            try:
                agent.decide(conflict.id, "keep" if turn % 3 == 2 else "all")
            except ogv.Error as error:
                agent.scene.cluster.recorder.add("refusal", client=agent.name, what=str(error))
    return len(agent.repo.conflicts())


def rebuild_view(cluster: Cluster, name: str) -> None:
    """The new view takes the history in large batches, where the others took it as it came."""
    cluster.kill([name])
    shutil.rmtree(Path(cluster.nodes[name]["dir"], "views"))
    cluster.restart()
    cluster.await_all("ready", lambda node: node["health"] == "ready")


def restores(cluster: Cluster) -> bool:
    command(cluster, "bundle", "export", bundle := cluster.scratch / "backup.bundle")
    copy = Cluster(cluster.ogv, cluster.scratch, cluster.recorder, PATIENCE_S)
    copy.directory = cluster.scratch / "restored"
    url = copy.command("up", "--nodes", "3", "--restore", str(bundle))["nodes"][0]["url"]
    try:
        old, new = command(cluster, "digest"), command(cluster, "digest", "--url", url)
        return bool(old | {"token": None} == new | {"token": None})
    finally:
        copy.stop()


def differences(person: Person, files: list[ogv.Content]) -> list[str]:
    command(person.scene.cluster, "sync", cwd=person.copy)
    plain = ((person.copy / file.path, file.data) for file in files if file.mode != "symlink")
    return [str(path) for path, data in plain if not path.is_file() or path.read_bytes() != data]


def run(cluster: Cluster, source: Path, seed: int, seconds: float) -> Json:
    rng, urls, stop = random.Random(seed), cluster.urls(), threading.Event()
    commits = command(cluster, "git", "import", source, "--tags")["commits"]
    repo = ogv.connect(urls[0], key=cluster.key)
    repo.land(ogv.create(".ogvrules", f"{LIST}=all\n"), ogv.create(LIST, "Entries\n"), message="Add a list")
    files = repo.checkout()
    account = Account(lines_of(*(file.text for file in files)))
    scene = Scene(cluster, account, busy_names(files, rng))
    agents = [Agent(scene, f"agent{n}", urls[n * len(urls) // AGENTS], seed) for n in range(AGENTS)]
    people = [Person(scene, f"person{n}", urls[n * len(urls) // PEOPLE], seed) for n in range(PEOPLE)]
    with ThreadPoolExecutor(AGENTS + PEOPLE) as pool:
        jobs = [pool.submit(work, author, stop) for author in (*agents, *people)]
        try:
            faults = harm(cluster, rng, seconds)
        finally:
            stop.set()
        for job in jobs:
            job.result()
    cluster.await_all("ready", lambda node: node["health"] == "ready")
    still_open = decide_the_rest(agents[-1])
    files = repo.at(repo.latest()).checkout()
    tree = Counter(lines_of(*(file.text for file in files)))
    verified = command(cluster, "verify", "--every-region")
    rebuild_view(cluster, rng.choice(sorted(cluster.nodes)))
    again = command(cluster, "verify", "--every-region", "--at", verified["token"])
    wrong = {
        "a rebuilt view differs": again != verified,
        "lost": account.lost(tree),
        "doubled": account.doubled(tree),
        "open conflicts": still_open,
        "working copies differ": [path for person in people for path in differences(person, files)],
        "the backup differs": not restores(cluster),
        "trouble": [event["what"] for event in load(cluster.recorder.path) if event["type"] == "trouble"],
    }
    return {
        "commits": commits,
        "faults": faults,
        "done": dict(sorted(sum((it.counts for it in (*agents, *people)), Counter[str]()).items())),
        "lines": {"written": len(account.saved), "required": len(account.saved - account.given_up)},
        "wrong": {what: found for what, found in wrong.items() if found},
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.real_input", description=__doc__)
    parser.add_argument("repository", type=Path, help="a Git repository, which is only read")
    parser.add_argument("--placement", choices=("global", "regional"), default="global")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--ogv", default="ogv", help="the binary")
    args = parser.parse_args()
    warnings.simplefilter("ignore", ogv.IncompleteWarning)
    scratch = Path(tempfile.mkdtemp(prefix="real-input-"))
    binary = str(Path(shutil.which(args.ogv) or args.ogv).resolve())
    cluster = Cluster(binary, scratch, Recorder(scratch / "record.jsonl"), PATIENCE_S)
    print(f"Working in {scratch}, which stays if anything is wrong.", file=sys.stderr)
    cluster.create(9, args.placement, "20,30,40")
    try:
        report = run(cluster, args.repository.resolve(), args.seed, args.seconds)
    finally:
        cluster.stop()
    print(json.dumps(report))
    if not report["wrong"]:
        shutil.rmtree(scratch)
    return int(bool(report["wrong"]))


if __name__ == "__main__":
    sys.exit(main())
