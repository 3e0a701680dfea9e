"""Agents land changes to two files. North crashes, they go on for a moment, and the other two stop. All three start, but the volumes
of east and west are late. Then those are mounted.
Wrong: the two seats void an attempt that north has, and whose `Publish` is on their volumes.
Right: every change that was confirmed as landed is in the tree. CONTROL=1 mounts the volumes in time."""

from storelab import *

c, late = Cluster(), ("east-1", "west-1")
cli("cluster", "upgrade", c.dir)


def work(agent, paths, landed, over):
    with contextlib.suppress(ogv.Error):
        agent.land(*(ogv.create(path, "start\n") for path in paths), message="Start")
        while not over.is_set():
            line = os.urandom(8).hex()
            if agent.land(*(agent.read(path).append(line + "\n") for path in paths), message=line).held is False:
                landed.extend((path, line) for path in paths)


def restart(move):
    c.kill(*c.names)
    for node in late if not CONTROL else ():
        move(c.data(node), ROOT / f"volume-{node}")
    c.start(*c.names)
    return c.wait_ready()


for turn in range(2 if CONTROL else 6):  # The crash must come between some attempt and its `Publish`.
    landed, over = [], threading.Event()
    agents = [c.client("ada", node) for node in late * 4]
    with ThreadPoolExecutor(len(agents)) as pool:
        for n, agent in enumerate(agents):
            pool.submit(work, agent, (f"{turn}/{n}/a", f"{turn}/{n}/b"), landed, over)
        is_busy = until(lambda: len(landed) > 200, 60, 0.01)
        c.kill("north-1")
        before = len(landed)
        until(lambda: len(landed) > before + 400, 30)
        over.set()
    is_busy or unset("too little has landed")

    restart(os.rename)
    until(lambda: any(c.metrics(node).get("voided_claims_total") for node in c.names), 10) and time.sleep(1)
    restart(lambda data, volume: (shutil.rmtree(data), os.rename(volume, data))) or unset("no start on the volumes")
    repo = c.client("ada")
    tree = {file.path: file.text.splitlines() for file in repo.checkout()}
    if out := {line for path, line in landed if line not in tree.get(path, [])}:
        why = f"{len(repo.conflicts())} conflicts are open; alarms: {c.alarms()}"
        verdict(False, f"in turn {turn}, {len(out)} of {len(landed) // 2} landed changes are out of the tree; {why}")
verdict(True)
