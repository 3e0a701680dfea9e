"""`regional` placement, with one node in each of three regions. East's disk is snapshotted while agents land changes to two files.
The other regions copy all of it, and all nodes stop. East is put back from the snapshot, and starts before the others.
Wrong: east voids the attempts that were pending in the snapshot. The copies then bring their `Publish`.
Right: every change that was confirmed as landed is in the tree. CONTROL=1: east starts last."""

from storelab import *

c, others = Cluster(placement="regional"), ("west-1", "north-1")


def work(agent, paths, landed, over):
    with contextlib.suppress(ogv.Error):
        agent.land(*(ogv.create(path, "start\n") for path in paths), message="Start")
        while not over.is_set():
            line = os.urandom(8).hex()
            if agent.land(*(agent.read(path).append(line + "\n") for path in paths), message=line).held is False:
                landed.extend((path, line) for path in paths)


def missing(landed, node):
    tree = {file.path: file.text.splitlines() for file in c.client("ada", node).checkout()}
    return {line for path, line in landed if line not in tree.get(path, [])}


for turn in range(2 if CONTROL else 5):  # The snapshot must come between some attempt and its `Publish`.
    landed, over = [], threading.Event()
    agents = [c.client("ada") for _ in range(8)]
    with ThreadPoolExecutor(len(agents)) as pool:
        for n, agent in enumerate(agents):
            pool.submit(work, agent, (f"{turn}/{n}/a", f"{turn}/{n}/b"), landed, over)
        is_busy = until(lambda: len(landed) > 100, 60, 0.01)
        c.signal(signal.SIGSTOP, "east-1"), time.sleep(0.1)
        shutil.copytree(c.data("east-1"), ROOT / "snapshot")
        c.signal(signal.SIGCONT, "east-1")
        before = len(landed)
        until(lambda: len(landed) > before + 400, 30)
        over.set()
    is_busy and not any(missing(landed, node) for node in others) or unset("the others lack the work")
    time.sleep(2)

    c.kill(*c.names), shutil.rmtree(c.data("east-1")), os.rename(ROOT / "snapshot", c.data("east-1"))
    if CONTROL:
        c.start(*others), time.sleep(2), c.start("east-1")
    else:
        c.start("east-1"), until(lambda: c.metrics("east-1").get("voided_claims_total"), 12), time.sleep(1), c.start(*others)
    c.wait_ready() or unset("they did not start")
    time.sleep(2)
    if out := missing(landed, "west-1"):
        verdict(False, f"in turn {turn}, {len(out)} of {len(landed) // 2} landed changes are out of the tree; alarms: {c.alarms()}")
verdict(True)
