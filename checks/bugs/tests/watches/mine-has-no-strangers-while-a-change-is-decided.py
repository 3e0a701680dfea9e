# Input: on a region of four nodes, Bob's change to 60 files is held, and eight others each have a rival edit in one file.
# Each of them lists their own conflicts again and again, while Bob drops the change. That is done 30 times.
# The bug was: the list fetched the change's other files afterwards. If only some nodes had seen to the decision by then,
# it got some of the files, perhaps without the one for which it was listed.
# Right: every conflict in such a list names its caller.
import threading

from clusterlab import *

cluster = Cluster("--nodes", "4", "--regions", "1")
(url,) = cluster.urls().values()
bob, rivals = cluster.agent("bob", url), {f"r{n}": cluster.agent(f"r{n}", url) for n in range(8)}
wrong, listed = [], []


def keep_listing(name):
    while mine := rivals[name].conflicts(mine=True):
        listed.append(name)
        wrong.extend((name, it.paths) for it in mine if name not in {each.author for each in it.contenders})


for turn in range(30):
    paths = [f"d{turn}/f{n}" for n in range(60)]
    for path in paths:
        bob.land(ogv.create(path, "v=0\n"), message="Add")
    stale = [bob.read(path).replace("v=0", "v=bob") for path in paths]
    for path, (name, rival) in zip(paths, rivals.items(), strict=False):
        rival.latest()
        rival.land(rival.read(path).replace("v=0", f"v={name}"), message="Rival")
    assert bob.land(*stale, message="Bob").held
    (held,) = bob.conflicts(mine=True)
    for rival in rivals.values():
        rival.latest()
    threads = [threading.Thread(target=keep_listing, args=[name]) for name in rivals]
    for thread in threads:
        thread.start()
    bob.decide(held, drop=True)
    for thread in threads:
        thread.join()
    if wrong:
        break
assert listed
verdict(not wrong, f"of {len(listed)} lists, {len(wrong)} had a stranger's conflict: {wrong[:1]}")
