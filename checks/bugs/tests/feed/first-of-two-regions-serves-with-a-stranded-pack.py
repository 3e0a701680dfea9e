"""When the second of two regions is lost, the first goes on reading, and with `outlive machine` writing.

Six nodes in east and west, with `global` placement, so each region has most seats of one group. West loses its links to
east, those of west-2 and west-3 half a second before that of west-1. Meanwhile two unrelated files are posted there, at
west-2 and then at west-1. Neither is confirmed. But the second has reached east, and rests on the first, which has not.

Wrong: `latest` in east names that pack, which no view there can apply. So `ogv cat` and a new Python client fail until the
heal. After `cluster outlive machine`, which the manual gives for this case, east still takes no edit.
Right: east reads, with a warning, and then takes edits of one file.
CONTROL=1 cuts all of west's links at once.
"""

# Known issue: With two regions and `global` placement, losing the second during writes can stop the first reading and writing, even after `cluster outlive machine`. [crash or hang]

from storelab import *

EAST, WEST = ([f"{region}-{n}" for n in (1, 2, 3)] for region in ("east", "west"))
c = Cluster(each=3, regions=("east", "west"), proxied=True)
groups = {name: node["group"] for name, node in c.status().items()}
[groups[it] for it in EAST + WEST] == [0, 0, 1, 0, 1, 1] or unset(f"the groups are {groups}")
os.environ["OGV_URL"] = c.url()
ada = c.client("ada", timeout=10)
ada.land(ogv.create("readme", "old\n"), message="start")
callers = {node: Http(c, "bob", node) for node in ("west-2", "west-1")}
posts = {node: it.draft(create=[{"path": node, "text": "text\n"}]) for node, it in callers.items()}
let_seats_meet()


def cut(nodes):
    c.wires.blocked = {pair for a in nodes for b in EAST for pair in ((a, b), (b, a))}


cut(WEST if CONTROL else WEST[1:])
for node, caller in callers.items():
    threading.Thread(target=caller, args=("operations", {"operations": posts[node]}), daemon=True).start()
    time.sleep(0.25)
cut(WEST)
c.kill(*WEST)  # So that no client crosses the cut.
time.sleep(8)
got = {}


def note(name, work):
    try:
        got[name] = work() and "done"
    except ogv.Error as error:
        got[name] = f"{error.code}: {error}"


status, answer = run("cat", "readme", "--timeout", "10")
got["ogv cat"] = answer["error"]["message"] if status else "done"
note("a new client's read", lambda: c.client("ada", timeout=10).read("readme"))
status, answer = run("cluster", "outlive", "machine", c.dir)
got["outlive machine"] = answer["error"]["message"] if status else "done"
note("an edit of one file", lambda: ada.land(ada.read("readme").write("new\n"), message="edit"))
verdict(set(got.values()) == {"done"}, got)
