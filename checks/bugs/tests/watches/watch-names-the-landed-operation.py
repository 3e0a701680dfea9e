"""The node that drives a change to two files dies, and the witnesses void its attempt. The change is sent to another node,
which lands it. Someone else watches the tree.

Wrong: the watch's `ops` has only the id of the second attempt, which has no edits. The id that
`land` returned and that `blame` shows is in no update, so a program that follows a change by its id never sees it land.
What is right (python.md, "Waiting"): each changed file comes with the `ops` that changed it.
"""

from clusterlab import *

c = far_regions()
c.fill({"first": "text\n", "second": "text\n"})  # So the nodes have saved their grant.
ann, other, bob = c.client("ann", timeout=5), c.client("ann", "west-1"), c.client("bob", "west-1")
watcher, told = c.client("cy", "west-1"), {}
ann.latest()
change, since = ann.sign(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Add"), watcher.latest()


def watch():
    for update in watcher.watch(after=since):
        told.update({it.after.path: [by.op for by in it.ops] for it in update.changed if it.after})


threading.Thread(target=watch, daemon=True).start()
send_as_its_driver_dies(c, ann, bob, change)
landed = other.send(change)
landed.held and unset("it was held")
verdict(until(lambda: told == {path: [landed.op] for path in "ab"}, 30), landed.op, told)
