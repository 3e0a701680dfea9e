# Known issue: If all the nodes that a client tries have been removed or replaced, it goes on failing while the cluster is well. Start the client again. [crash or hang]
"""A program that was idle while its node and the next were removed goes on reading from the nodes that are left.

Harm: broken promise (a client that fails for as long as it runs, with no fault at all).
Promise: docs/operating.md: a client "knows the other nodes, and uses them when those are down". `cluster remove` "first moves their
files to the rest of the region, and waits until those serve them".
Steps: one region has five nodes. Programs that were given every URL, with east-4 first, each read one file. While they are idle,
`cluster remove` takes out the leaves east-4 and east-5. The programs read their files again.
Wrong: those whose file was on a removed node fail at every try, although the three nodes that they were given serve it.
Right: all read.
Cause: `refresh_layout` (crates/transport/src/request.rs) asks without retries, so always in round 0. `Routes::suitable` then gives
the entry node and the one after it, each time.
CONTROL=1 removes only east-4.
"""

from storelab import *

c = Cluster(3, regions=("east",))
c.add("east-4", "east-5")
c.wait_ready() or unset("the leaves did not start")
let_seats_meet()
cli("cluster", "rebalance", c.dir)
files = {f"file-{n}": "text\n" for n in range(16)}
create_apart(ogv.connect(c.url()), files)
urls = ",".join(map(c.url, ["east-4", "east-5", "east-1", "east-2", "east-3"]))
programs = {path: ogv.connect(urls, timeout=15) for path in files}
[program.read(path) for path, program in programs.items()]

leaving = ["east-4"] if CONTROL else ["east-4", "east-5"]
cli("cluster", "remove", c.dir, *leaving)
c.kill(*leaving)
c.admin("status", "--check")[0] and unset("not all is well")


def failure(path):
    for _ in range(2):
        try:
            return programs[path].read(path) and None
        except ogv.Error as error:
            last = error
    return last


with ThreadPoolExecutor(len(files)) as pool:
    failures = list(filter(None, pool.map(failure, files)))
verdict(not failures, f"{len(failures)} of {len(files)} programs failed twice, over 30 s", *failures[:1])
