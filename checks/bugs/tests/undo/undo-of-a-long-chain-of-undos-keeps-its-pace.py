"""Input: an edit is undone, then that undo, and so on, 300 times. Then the chain goes on for 30 more, in turn with a new one in another repository.
Wrong: an undo in the long chain takes several times the client's processor time, as it follows every earlier one.
Right: it takes at most twice that of one in the new chain.
CONTROL=1 gives the 300 undos to a third repository.
"""
# Known issue: If you undo an undo again and again, each takes longer: about six times as long after 300. Land the change afresh instead. [broken promise]

import statistics

from single import *

repos, last = {}, {}
for name in ("long", "new", "third"):
    repo = repos[name] = ogv.connect(serve(name).url, timeout=60)
    repo.land(ogv.create("f", "old\n"), message="Add")
    last[name] = repo.land(repo.read("f").write("edited\n"), message="Edit").op


def undo(name):
    """Gives the processor time that it took."""
    began = time.process_time()
    last[name] = repos[name].undo(last[name]).op or unset("an undo did nothing")
    return time.process_time() - began


for _ in range(300):
    undo("third" if CONTROL else "long")
long, new = map(statistics.median, zip(*((undo("long"), undo("new")) for _ in range(30))))
{it.read("f").text for it in repos.values()} == {"edited\n"} or unset("an undo gave the wrong text")
verdict(long < 2 * new, f"an undo takes {1000 * long:.1f} ms in the long chain, and {1000 * new:.1f} ms in the new one")
