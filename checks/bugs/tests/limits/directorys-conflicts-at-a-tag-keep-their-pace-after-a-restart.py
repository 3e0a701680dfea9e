# Known issue: If you list a directory's conflicts at a tag or token from before the nodes' last restart, each held change there costs a look at every file that has had a conflict since: a minute for a thousand. List all conflicts, and pick by path. [broken promise, race]
"""Input: one node. `app` has 200 held changes to two files, and a tag is made. Then 1,000 files elsewhere each have a conflict,
which is decided, and the node is restarted. A program lists the conflicts of `app` at the tag.
Right: a read at a tag is answered at any time (concepts), and the cluster returns to its pace after a fault (operating). So the
list costs the node about what it did before the restart.
Wrong: it costs the held changes times the files that have had a conflict since. Under load, a list of 1,400 took a minute, and the list of
the whole tree a second.
Cause: for a list with a scope, `outline_from_some` asks for each held change again, by its id. `Spells` narrows that search, but
is only in memory. Without it, `Index::unsure_for` gives all files that have been contested since the cut.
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


def ticks():
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def cost():
    """The node's processor time for one list, once the files are in its memory."""
    then = repo.at("before")
    then.conflicts()
    began = ticks()
    len(then.conflicts("app")) == HELD or verdict(False, "the list is not whole")
    return ticks() - began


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
verdict(after < 5 * max(before, 20), f"the list took {before} ticks of the node's time, and then {after}")
