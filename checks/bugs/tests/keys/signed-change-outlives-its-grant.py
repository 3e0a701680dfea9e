# Input: Ada signs two changes to two files each, and one of three nodes dies. Seconds later she signs a third, and Bob one. Their keys expire. Hers is renewed,
# and she sends them, the second from a new client. His is not.
# Without the fix: hers are not confirmed while that node is down. Right: the first two land. The others are refused for good, as the dead node cannot have taken them.
from storelab import *

c = Cluster()
admin = ogv.connect(c.url())
c.key("ada", "--expires", "25s"), c.key("bob", "--expires", "25s")
ends, ada, bob = time.time() + 25, c.client("ada", timeout=10), c.client("bob", timeout=10)
sign = lambda who, paths: who.sign(*(ogv.create(path, "x\n") for path in paths), message=paths)
first, second = sign(ada, "ab"), sign(ada, "cd")
c.kill("north-1")
time.sleep(5)
third, his = sign(ada, "hi"), sign(bob, "ef")
time.sleep(max(0, ends + 1 - time.time()))
renew_key("ada", "--url", c.url())


def send(who, change):
    try:
        return "held" if who.send(change).held else "landed"
    except ogv.Error as error:
        return error.code


got = [send(ada, first), send(c.client("ada", timeout=10), second), send(ada, third), send(bob, his)]
ada.land(ogv.create("g", "x\n"), message="under the new grant")
tree = "".join(sorted(it.path for it in admin.at(admin.latest()).checkout()))
verdict(got == ["landed", "landed", "forbidden", "forbidden"] and tree == "abcdg", got, tree)
