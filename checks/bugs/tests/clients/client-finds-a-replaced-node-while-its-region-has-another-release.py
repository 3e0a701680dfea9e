# Known issue: If all the nodes that a client tries have been removed or replaced, it goes on failing while the cluster is well. Start the client again. [crash or hang]
"""A running client reads again once a failed node has been replaced, although its own region has gone on to the next release.

Harm: broken promise (a client that fails for as long as it runs, while all nodes are `ready`).
Promise: docs/operating.md, "One region at a time": "Nothing stops". If a node of the last region fails, "that release's clients wait
for the node". docs/promises.md: a sound request succeeds once the fault is over.
Steps: two nodes in each region. Programs in north each read one file. East and north are upgraded, which is step 3, so west serves
them. West-1 fails, `cluster replace` gives it another address, and it is `ready` there. The programs read their files again.
Wrong: those whose file is on west-1 go on calling its old address, and every read fails. West-2 would tell them the new layout.
Right: all read.
Cause: `refresh_layout` (crates/transport/src/request.rs) asks without retries, so always in round 0. `Routes::suitable` then gives
the same two nodes at home and the same one node of each other region, each time.
CONTROL=1 replaces west-2 instead.
"""

from storelab import *

c, failing = Cluster(2), "west-2" if CONTROL else "west-1"
files = {f"file-{n}": "text\n" for n in range(16)}
create_apart(ogv.connect(c.url()), files)
programs = {path: c.client("ada", "north-1", timeout=20) for path in files}
for region in (["east-1", "east-2"], ["north-1", "north-2"]):
    c.kill(*region)
    c.env |= dict.fromkeys(region, {"OGV_TEST_NEXT_RELEASE": "1"})
    c.start(*region)
    c.wait_ready() or unset("a region did not start")
    [program.read(path) for path, program in programs.items()]

let_seats_meet()
c.kill(failing)
(c.port[failing],) = free_ports(1)
cli("cluster", "replace", c.dir, failing, f"127.0.0.1:{c.port[failing]}")
shutil.rmtree(c.data(failing))
c.start(failing)
until(lambda: c.admin("status", "--check")[0] == 0, 40) or unset("the new machine did not get ready")


def failure(path):
    for _ in range(2):
        try:
            return programs[path].read(path) and None
        except ogv.Error as error:
            last = error
    return last


with ThreadPoolExecutor(len(files)) as pool:
    failures = list(filter(None, pool.map(failure, files)))
verdict(not failures, f"{len(failures)} of {len(files)} programs failed twice, over 40 s", *failures[:1])
