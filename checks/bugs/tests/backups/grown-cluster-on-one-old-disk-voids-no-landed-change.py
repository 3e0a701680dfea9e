"""A node grows to three regions, 600 ms apart, so its group has one seat and two copies. Its disk is snapshotted while agents land
changes to two files. Later all nodes stop. East is put back from the snapshot, and starts some seconds before the others.
Wrong: it voids the attempts that were pending in the snapshot, before a copy has sent their `Publish`.
Right: every change that was confirmed as landed is in the tree. CONTROL=1: east starts last."""

from storelab import *

c, others = Cluster(regions=("east",)), ("west-1", "north-1")
c.add(*others), c.wait_ready() or unset("the new regions did not start")
let_seats_meet(), cli("cluster", "rebalance", c.dir)
cli("cluster", "status", c.dir)["outlives"] == "region" or unset("writes do not outlive a region")
# Only the nodes of a local cluster heed these distances.
put(f"{c.dir}/faults.toml", "format = 1\nversion = 1\ncut = []\nround_trips = [600, 600, 600]\n")
for config in Path(c.dir).glob("nodes/*/node.toml"):
    config.write_text(config.read_text().replace("local = false", "local = true"))
c.kill(*c.names), c.start(*c.names), c.wait_ready() or unset("no restart")


def work(agent, paths, landed, over):
    with contextlib.suppress(ogv.Error):
        agent.land(*(ogv.create(path, "start\n") for path in paths), message="Start")
        while not over.is_set():
            line = os.urandom(8).hex()
            if agent.land(*(agent.read(path).append(line + "\n") for path in paths), message=line).held is False:
                landed.extend((path, line) for path in paths)


for turn in range(2 if CONTROL else 5):  # The snapshot must come between some attempt and its `Publish`.
    landed, over = [], threading.Event()
    with ThreadPoolExecutor(8) as pool:
        for n in range(8):  # They start apart, so that some attempt is nearly always pending.
            pool.submit(work, c.client("ada"), (f"{turn}/{n}/a", f"{turn}/{n}/b"), landed, over), time.sleep(0.1)
        is_busy = until(lambda: len(landed) > 8, 60, 0.01)
        c.signal(signal.SIGSTOP, "east-1"), time.sleep(0.1)
        shutil.copytree(c.data("east-1"), ROOT / "snapshot")
        c.signal(signal.SIGCONT, "east-1")
        before = len(landed)
        until(lambda: len(landed) > before + 48, 30)
        over.set()
    is_busy or unset("too little has landed")

    c.kill(*c.names), shutil.rmtree(c.data("east-1")), os.rename(ROOT / "snapshot", c.data("east-1"))
    if CONTROL:
        c.start(*others), time.sleep(2), c.start("east-1")
    else:
        c.start("east-1"), until(lambda: c.metrics("east-1").get("voided_claims_total"), 10)
        time.sleep(0.3 * (turn + 1) % 1), c.start(*others)  # East tries about once a second.
    c.wait_ready() or unset("they did not start")
    time.sleep(3)
    tree = {file.path: file.text.splitlines() for file in c.client("ada", "west-1").checkout()}
    if out := {line for path, line in landed if line not in tree.get(path, [])}:
        verdict(False, f"in turn {turn}, {len(out)} of {len(landed) // 2} landed changes are out of the tree; alarms: {c.alarms()}")
verdict(True)
