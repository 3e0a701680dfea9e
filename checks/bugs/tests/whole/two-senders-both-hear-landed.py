"""Input: Ann signs a change to two files. She and a worker send it through two nodes, at once or a moment apart.
Without the fix: one of them gets the final error `invalid`, although the change is saved and published.
Right: both hear that it has landed, and its lines are there once."""

from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = far_regions()
delays = (0, 0.3, 1, 1.5)
c.fill({f"{delay}/{name}": "x\n" for delay in delays for name in "ab"})
ann, worker, held = c.client("ann"), c.client("ann", "west-1"), []
for delay in delays:
    change = ann.sign(*(ann.read(f"{delay}/{name}").append("ann\n") for name in "ab"), message="two files")
    first = ThreadPoolExecutor().submit(worker.send, ogv.Change(bytes(change)))
    time.sleep(delay)
    held += [ann.send(change).held, first.result().held]
verdict(
    set(held) == {False} and set(tree(ann).values()) == {"x\nann\n"} and not listed(ann),
    held,
    tree(ann),
    listed(ann),
)
