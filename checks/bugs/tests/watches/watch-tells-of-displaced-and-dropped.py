"""Bob is told that his edit has landed. A racing edit displaces it, and a decision drops it, before his watch looks again.

Wrong: `watch --mine --after TOKEN`, which is to go on with no gap, reports nothing: with a timeout of 0, or after the nodes restart.
His line is gone, and he is never told. The same happens to a running watch whose node is down or cut off for a while.
What is right: the watch gives a notice for his edit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import ogv
from clusterlab import *

cluster = Cluster("--nodes", "9", "--placement", "regional", "--round-trips", "400,400,400")
urls = cluster.urls()
ada, bob = cluster.agent("ada", urls["east"]), cluster.agent("bob", urls["west"])
ada.land(ogv.create("f", "one\n"), message="start")
bob.latest()
first, second = in_one_second(
    lambda: ada.sign(ada.read("f").write("ada\n"), message="a"),
    lambda: bob.sign(bob.read("f").write("bob\n"), message="b"),
)
with ThreadPoolExecutor() as pool:
    _, landed = pool.map(lambda pair: pair[0].send(pair[1]), [(ada, first), (bob, second)])
assert not landed.held and not landed.conflicts, landed
ada.latest()
(conflict,) = ada.conflicts()
assert [c.author for c in conflict.contenders if not c.in_tree] == ["bob"]
bob.observe(ada.decide(conflict, keep="ada").token)


def notices(timeout):
    return [
        n.happened
        for update in bob.watch(mine=True, after=landed.token, timeout=timeout)
        for n in update.notices
    ]


time.sleep(3)
got = {"one look": notices(0)}
cli("cluster", "down", cluster.dir)
cli("cluster", "up", cluster.dir)
got["after a restart"] = notices(8)
verdict(
    all(got.values()), f"Bob was told 'landed', f is now {bob.read('f').text!r}, and his notices are {got}"
)
