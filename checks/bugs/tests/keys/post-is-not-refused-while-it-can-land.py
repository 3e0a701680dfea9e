# Input: Ada and Bob each post a change to east, which has just been cut off, and are told to send it again. Her key expires, and his is revoked. They post it to west. East comes back.
# Without the fix: both are refused for good, and both changes land. Right: they are not confirmed until the heal, and then each is told what the tree shows.
from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster(proxied=True)
admin, names = ogv.connect(c.url("west-1")), ("ada", "bob")
c.key("bob"), c.key("ada", "--expires", "20s")
ends = time.time() + 20
posts = {
    it: {"operations": Http(c, it, "east-1").draft(create=[{"path": it, "text": "x\n"}])} for it in names
}


def post_to(node):
    return list(ThreadPoolExecutor().map(lambda it: told(Http(c, it, node)("operations", posts[it])), names))


c.wires.blocked |= {pair for it in ("west-1", "north-1") for pair in (("east-1", it), (it, "east-1"))}
"saved" not in post_to("east-1") or unset("east has a majority")
cli("key", "revoke", "bob", "--url", c.url("west-1"))
time.sleep(max(0, ends + 1 - time.time()))
in_the_cut = post_to("west-1")
c.wires.blocked.clear()
until(lambda: {"saved", "forbidden", "revoked_key"} >= set(post_to("west-1")), 40)
healed, tree = post_to("west-1"), {it.path for it in admin.at(admin.latest()).checkout()}
is_true = healed == ["saved" if it in tree else no for it, no in zip(names, ("forbidden", "revoked_key"))]
verdict(in_the_cut == ["not_confirmed"] * 2 and is_true, in_the_cut, healed, tree)
