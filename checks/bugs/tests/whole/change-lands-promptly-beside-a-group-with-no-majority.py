# Known issue: With `regional` placement, while a region has a node up but no majority, a change to several files from there can take until its timeout to land. Stop that node, or start the others. [crash or hang, race]
# Input: regional placement. Two of east's three seats are down, so east-1 answers reads and refuses writes. A client in east lands changes to two files, with no rival.
# Without the fix: each write tries east-1 and then west, which counts as a crossing. So the change is listed again and again, until the 24th attempt or the timeout.
# Right: it takes a few operations, as in 0.2. CONTROL=1 kills east-1 too.
from storelab import *

c = Cluster(each=[3, 1, 1], placement="regional")
admin = c.client("founder", "west-1")
admin.land(*(ogv.create(f"{n}/{name}", "old\n") for n in range(3) for name in "ab"), message="start")
ada = c.client("ada", timeout=10)
ada.land(ogv.create("first", ""), message="at home")
until(lambda: admin.latest() and admin.complete and admin.find("first"), 30) or unset("west lacks it")
c.kill("east-2", "east-3", *(["east-1"] if CONTROL else []))
until(lambda: admin.latest() and not admin.complete, 60) or unset("east is still heard")
time.sleep(5)  # Every node gives up on it.
saved = lambda: sum(
    it
    for node in ("west-1", "north-1")
    for name, it in c.metrics(node).items()
    if name.startswith("acknowledged")
)
costs = []
for n in range(3):
    before, began = saved(), time.time()
    ada.land(*(ada.read(f"{n}/{name}").write("new\n") for name in "ab"), message="two files").held and unset(
        "held"
    )
    costs.append((saved() - before, round(time.time() - began, 1)))
verdict(min(costs)[0] < 20, "operations and seconds for each change:", costs)
