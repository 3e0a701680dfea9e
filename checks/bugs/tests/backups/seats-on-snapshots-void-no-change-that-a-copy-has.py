"""`regional` placement. East's three disks are snapshotted while agents land changes to two files. They work on, west copies it all,
and every node stops. East is put back from its snapshots, and starts before west.
Wrong: east voids an attempt whose `Publish` west then brings.
Right: every change that was confirmed as landed is in the tree. CONTROL=1 starts west first."""

from storelab import *

c = Cluster(3, placement="regional", regions=("east", "west"))
east, west = c.names[:3], c.names[3:]
cli("cluster", "upgrade", c.dir)


def work(agent, paths, landed, over):
    with contextlib.suppress(ogv.Error):
        agent.land(*(ogv.create(path, "start\n") for path in paths), message="Start")
        while not over.is_set():
            line = os.urandom(8).hex()
            if agent.land(*(agent.read(path).append(line + "\n") for path in paths), message=line).held is False:
                landed.extend((path, line) for path in paths)


def take_snapshots():
    signal_nodes(signal.SIGSTOP, *({"pid": c.process[node].pid} for node in east))
    for node in east:
        shutil.copytree(c.data(node), ROOT / f"snapshot-{node}")
    c.signal(signal.SIGCONT, *east)


for turn in range(2 if CONTROL else 6):  # The snapshot must come between some attempt and its `Publish`.
    landed, over, agents = [], threading.Event(), [c.client("ada") for _ in range(8)]
    with ThreadPoolExecutor(len(agents)) as pool:
        for n, agent in enumerate(agents):
            pool.submit(work, agent, (f"{turn}/{n}/a", f"{turn}/{n}/b"), landed, over)
        is_busy = until(lambda: len(landed) > 200, 60, 0.01)
        take_snapshots()
        before = len(landed)
        until(lambda: len(landed) > before + 400, 30)
        over.set()
    is_busy or unset("too little has landed")
    cli("verify", "--every-region", "--url", c.url())
    time.sleep(1)

    c.kill(*c.names)
    for node in east:
        shutil.rmtree(c.data(node)), os.rename(ROOT / f"snapshot-{node}", c.data(node))
    c.start(*(west if CONTROL else east))
    until(lambda: any(c.metrics(node).get("voided_claims_total") for node in east), 12) and time.sleep(1)
    c.start(*(east if CONTROL else west))
    c.wait_ready() or unset(f"it did not start: {c.alarms()}")
    repo = c.client("ada")
    until(lambda: repo.latest() and repo.complete, 30) or unset("its answers stay incomplete")
    tree = {file.path: file.text.splitlines() for file in repo.checkout()}
    if out := {line for path, line in landed if line not in tree.get(path, [])}:
        why = f"{len(repo.conflicts())} conflicts are open; alarms: {c.alarms()}"
        verdict(False, f"in turn {turn}, {len(out)} of {len(landed) // 2} landed changes are out of the tree; {why}")
verdict(True)
