"""In a cluster of two regions, a `git import` that has succeeded outlives the loss of a region.

east-1, east-2 and west-1, with the default `--outlive region`. The link to west fails during an import, which exits with 75
and says to run it again. It is run again. Then east is destroyed, and its machines are replaced.

Wrong: the second run reads its commit in east, says that every commit is already in, and exits with 0. West never had it,
so the commit is gone.
Right: the second run fails retryably too, as a repeated `land`, `tag` or `import` does, or else the commit survives.
CONTROL=1 mends the link before the second run.
"""

# Known issue: Not yet so: repeated git import waits for the second region. [lost work]

from storelab import *

EAST = ("east-1", "east-2")
c = Cluster(each=[2, 1], regions=("east", "west"), proxied=True)
os.environ["OGV_URL"] = c.url()


def commit(path, text):
    put(f"g/{path}", text)
    git("g", "init", "-q"), git("g", "add", "-A"), git("g", "commit", "-m", path)


commit("first", "text\n")
cli("git", "import", ROOT / "g")
commit("second", "".join(f"{os.urandom(32).hex()}\n" for _ in range(1500)))

c.wires.rate = {(node, "west-1"): 3000 for node in EAST}  # The commit's pack gets part of the way.
status, answer = run("git", "import", ROOT / "g", "--timeout", "3")
status == 75 or unset(f"the first run gave {status}: {answer}")
c.wires.blocked = {pair for node in EAST for pair in ((node, "west-1"), ("west-1", node))}


def mend():
    c.wires.reset("west-1")
    time.sleep(0.5)
    c.wires.rate, c.wires.blocked = {}, set()


if CONTROL:
    mend()
    ogv.connect().land(ogv.create("later", "text\n"), message="waits for west")
status, answer = run("git", "import", ROOT / "g", "--timeout", "5")
status and verdict(status == 75, f"the second run gave {status}", answer)

c.kill(*EAST)
[shutil.rmtree(c.data(node)) for node in EAST]
mend()
c.start(*EAST)
c.wait_ready() or unset("the cluster did not recover")
paths = [it["path"] for it in cli("ls")["files"]]
verdict("second" in paths, f"the second run exited with 0 and {answer}; after east's loss the tree has {paths}")
