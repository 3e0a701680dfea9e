"""Input: a branch gets 1,000 changes to one file. Then it gets 30 more, in turn with a new branch.
Wrong: to read and land on the long branch takes several times the client's processor time, as each read names all of its work.
Right: it takes at most twice that on the new branch.
CONTROL=1 gives the 1,000 changes to a third branch.
"""
# Known issue: If you land 1,000 changes on one branch, reading and landing there get about five times as slow. Merge the branch, and start another. [broken promise]

import statistics

from single import *

serve()
ada, branches = ogv.connect(timeout=60), {}
ada.land(ogv.create("f", "0\n"), message="Add")
for name in ("long", "new", "third"):
    ada.start_branch(name, message="Start")
    branches[name] = ada.on(name)


def work(name):
    """Gives the processor time that it took."""
    began, branch = time.process_time(), branches[name]
    file = branch.read("f")
    branch.land(file.write(f"{int(file.text) + 1}\n"), message="Count").held and unset("a change was held")
    return time.process_time() - began


for _ in range(1000):
    work("third" if CONTROL else "long")
long, new = map(statistics.median, zip(*((work("long"), work("new")) for _ in range(30))))
verdict(long < 2 * new, f"a change takes {1000 * long:.1f} ms on the long branch, and {1000 * new:.1f} ms on the new one")
