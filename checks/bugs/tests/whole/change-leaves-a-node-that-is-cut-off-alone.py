"""With `regional` placement, a client whose node alone is cut off lands its change to several files by another.

Nine nodes. west-1 loses its links to all other nodes. Clients reach all nine, and the other eight are sound.
Twenty-four running clients in west each land a change to two files of their own, and try three times.

Wrong: west-1 answers that the home region is out of reach. The client takes that for the whole cluster's answer, asks no
other node, and goes to west-1 again the next time. So each change whose file is on west-1 fails.
Right: all land, as the client fails over by itself.
CONTROL=1 kills west-1 instead.
"""

# Known issue: With `regional` placement, multi-file changes sent to a node cut off from the others keep failing instead of going to another node. [crash or hang]

from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster(each=3, placement="regional", proxied=True)
west = ",".join(c.url(f"west-{n}") for n in (2, 3, 1))
files = [[f"{n}/a", f"{n}/b"] for n in range(24)]
c.client("ada").land(*(ogv.create(path, "old\n") for pair in files for path in pair), message="start")
clients = [ogv.connect(west, key=c.key("ada"), timeout=20) for _ in files]

if CONTROL:
    c.kill("west-1")
else:
    c.wires.blocked = {pair for node in c.names for pair in (("west-1", node), (node, "west-1"))}
time.sleep(5)  # Until it has given the others up.


def land(repo, paths):
    change = repo.sign(*(it.write("new\n") for it in repo.read_many(paths)), message="two files")
    for _ in range(3):
        try:
            return repo.send(change).held and "held"
        except ogv.Error as error:
            failure = f"{error.code}: {error}"
        time.sleep(4)
    return failure


with ThreadPoolExecutor(len(files)) as pool:
    failed = [it for it in pool.map(land, clients, files) if it]
verdict(not failed, f"{len(failed)} of {len(files)} changes failed three times", *failed[:1])
