"""Input: regional placement. Bob's line `b` is held. In a partition, each side keeps all, and Wes then deletes `b` in west, which lands. After the heal his deletion is held,
as east's equal decision has won. Eve decides that conflict with keep-all in one file, and with a merge in the other. CONTROL=1: east does not decide in the partition.
Happens: `b` stays in both files. Nothing is reported as dropped, and Wes is told that his deletion is not held. Right: `b` goes, or someone is told that it has not."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
hows = {"all": {"keep_all": True}, "merge": {"merge": True}}
c.fill(dict.fromkeys(hows, "1\n2\n3\n"))
eve, wes, bob = c.client("eve"), c.client("wes", "west-1"), c.client("bob")
for path in hows:
    file = eve.read(path)
    eve.land(file.splice(1, 1, "e\n"), message="e")
    bob.latest()
    bob.land(file.splice(1, 1, "b\n"), message="b").held or unset("Bob's line was not held")
wes.latest(), eve.latest()
c.admin("cut", "west")
until_apart(eve, wes)
deletions = {}
for path in hows:
    time.sleep(1.02 - time.time() % 1)  # A deletion from a later second than its decision is deeper, and would win.
    wes.decide(wes.conflicts(path)[0], keep_all=True)
    deletions[path] = wes.land(wes.read(path).replace("b\n", ""), message="delete b")
    deletions[path].held and unset("the deletion was held")
time.sleep(1.1)  # Of equally deep rivals, the one from the later second wins.
for path in () if CONTROL else hows:
    eve.decide(eve.conflicts(path)[0], keep_all=True)
c.admin("heal")
until_healed(eve)
CONTROL or len(eve.conflicts()) == 2 or unset("west's decisions have won")
wrong = []
for path, how in hows.items():
    try:
        results = [eve.decide(conflict, **how) for conflict in eve.conflicts(path)]
    except ogv.Error:
        continue  # A refusal loses nothing.
    wes.latest()
    is_told = any(it.dropped or it.left for it in results) or wes.wait(deletions[path], timeout=10).held
    wrong += [path] if "b\n" in eve.read(path).text and not is_told else []
verdict(not wrong, f"the deletion is lost in {wrong}: {tree(eve)}")
