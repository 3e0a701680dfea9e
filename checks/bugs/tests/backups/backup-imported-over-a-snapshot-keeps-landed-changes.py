"""A server's disk is snapshotted while agents land changes to two files. They work on, and a backup is taken. The disk is put back,
the node voids the attempts that were pending there, and the backup is imported.
Wrong: those changes stay held, with every later one that is built on them.
Right: the tree has every change that was confirmed as landed. CONTROL=1 takes the snapshot while no change is under way."""

from storelab import *

c, node = Cluster(regions=("east",)), "east-1"
cli("cluster", "upgrade", c.dir)


def work(agent, paths, landed, over):
    agent.land(*(ogv.create(path, "start\n") for path in paths), message="Start")
    while not over.is_set():
        line = os.urandom(8).hex()
        if agent.land(*(agent.read(path).append(line + "\n") for path in paths), message=line).held is False:
            landed.extend((path, line) for path in paths)


def take_snapshot():
    signal_nodes(signal.SIGSTOP, {"pid": c.process[node].pid})
    shutil.copytree(c.data(node), ROOT / "snapshot")
    c.signal(signal.SIGCONT, node)


for turn in range(2 if CONTROL else 8):  # The snapshot must come between some attempt and its `Publish`.
    landed, over, agents = [], threading.Event(), [c.client("ada") for _ in range(8)]
    CONTROL and take_snapshot()
    with ThreadPoolExecutor(len(agents)) as pool:
        for n, agent in enumerate(agents):
            pool.submit(work, agent, (f"{turn}/{n}/a", f"{turn}/{n}/b"), landed, over)
        is_busy = until(lambda: len(landed) > 200, 60, 0.01)
        CONTROL or take_snapshot()
        before = len(landed)
        until(lambda: len(landed) > before + 400, 30)
        over.set()
    is_busy or unset("too little has landed")
    cli("bundle", "export", f"backup-{turn}", "--url", c.url())

    c.kill(node)
    shutil.rmtree(c.data(node)), os.rename(ROOT / "snapshot", c.data(node))
    c.start(node)
    c.wait_ready() or unset("it did not start")
    until(lambda: c.metrics(node).get("voided_claims_total"), 5) and time.sleep(1)
    imported = cli("bundle", "import", f"backup-{turn}", "--url", c.url())
    repo = c.client("ada")
    tree = {file.path: file.text.splitlines() for file in repo.checkout()}
    if out := {line for path, line in landed if line not in tree.get(path, [])}:
        why = f"{len(repo.conflicts())} conflicts are open, and the import names {len(imported['held'])} held changes"
        verdict(False, f"in turn {turn}, {len(out)} of {len(landed) // 2} landed changes are out of the tree; {why}")
verdict(True)
