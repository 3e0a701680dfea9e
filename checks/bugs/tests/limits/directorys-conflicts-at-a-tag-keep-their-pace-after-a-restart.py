"""Input: one node. `app` has 200 held changes to two files, and a tag is made. Then 1,000 files elsewhere each have a conflict,
which is decided, and the node is restarted. A program lists the conflicts of `app` at the tag.
Right: a read at a tag is answered at any time (concepts), and the cluster returns to its pace after a fault (operating). So the
list looks at each file that has had a conflict since no more than once, and at a few for each held change.
Wrong: it looks at all of those files for each held change. Under load, a list of 1,400 took a minute.
CONTROL=1 leaves out the restart.
"""

from lab import *

HELD, OTHERS = 200, 1000
[node] = cluster_up("cluster", *ONE)
repo = ogv.connect(node["url"], timeout=120)


def rewritten(paths):
    """Gives the files as they were."""
    repo.land(*(ogv.create(path, "old\n") for path in paths), message="Start")
    files = repo.read_many(paths)
    repo.land(*(file.write("new\n") for file in files), message="Rewrite")
    return files


def looks():
    return cli("cluster", "status", ROOT / "cluster")["nodes"][0]["metrics"]["view_conflict_looks_total"]


def cost():
    """How many files the node looks at for one list."""
    then = repo.at("before")
    then.conflicts()
    began = looks()
    len(then.conflicts("app")) == HELD or verdict(False, "the list is not whole")
    return looks() - began


stale = rewritten(["app/a", "app/b"])
for n in range(HELD):
    repo.land(*(file.write(f"{n}\n") for file in stale), message="Stale").held or unset("a change landed")
repo.tag("before")
others = rewritten([f"lib/{n}" for n in range(OTHERS)])
repo.land(*(file.write("late\n") for file in others), message="Stale", each_file=True)
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda it: repo.decide(it, drop=True), repo.conflicts("lib")))
before = cost()
time.sleep(12)  # A view is committed every 10 s, and a restart applies the rest again.
if not CONTROL:
    cli("cluster", "down", ROOT / "cluster")
    [node] = cluster_up("cluster")
after = cost()
verdict(after < 5 * max(before, OTHERS), f"the list looked at {before} files, and then {after}")
