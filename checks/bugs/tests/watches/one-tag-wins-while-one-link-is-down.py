"""With `global` placement, only the link between the east and the west is down. No region is cut off, and both take writes.
Two people there tag different cuts with one name at the same moment.
Wrong: both are told that it worked, and nothing can ever be read at that name. Right: at most one is. CONTROL=1 leaves the link up."""

from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster(proxied=True)
ada = c.client("ada")
tokens = [ada.land(ogv.create(name, "x\n"), message="Add").token for name in "ab"]
taggers = [c.client("ada", node, timeout=60).at(token) for node, token in zip(c.names[:2], tokens, strict=True)]
for tagger in taggers:
    tagger.ls()
if not CONTROL:
    c.wires.blocked |= {("east-1", "west-1"), ("west-1", "east-1")}
    time.sleep(6)  # Each gives the other up after five seconds.


def is_made(tagger, name):
    with contextlib.suppress(ogv.Error):
        return bool(tagger.tag(name))


all(map(is_made, taggers, ("east", "west"))) or unset("a region takes no tag")
for name in (f"v{n}" for n in range(20)):
    if all(list(ThreadPoolExecutor(2).map(is_made, taggers, [name] * 2))):
        verdict(False, name, "was made twice:", run("ls", "--at", name, "--url", c.url("north-1")))
verdict(True)
