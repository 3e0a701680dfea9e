"""`watch` leaves out a file whose bytes have changed, when a published change is voided.

Input: regional placement. During a cut, each side publishes a change to shared.txt and to a file of its own. After the heal
the loser is voided, so the loser's own file goes back to its old text.
Wrong: a watcher who has seen the loser's change is never told that this file has changed again.
Right: each file that `diff` lists between two of a watcher's tokens is among the `changes` of that update.
"""

from history import *

confine()
nodes = up("--nodes", "2", "--regions", "2", "--placement", "regional")
east, west = agent("ann", nodes["east-1"]), agent("bob", nodes["west-1"])
east.land(*[ogv.create(name, "old\n") for name in ("shared.txt", "ann.txt", "bob.txt")], message="base")
west.observe(east.token)
reads = {name: who.read_many(["shared.txt", f"{name}.txt"]) for name, who in (("ann", east), ("bob", west))}
cli("cluster", "cut", CLUSTER, "west")
until_apart(east, west)
seen = {}
for name, who in (("ann", east), ("bob", west)):
    landed = who.land(*[file.write(f"by {name}\n") for file in reads[name]], message=name)
    assert not landed.held and who.read(f"{name}.txt").text == f"by {name}\n"
    seen[name] = who, who.token
cli("cluster", "heal", CLUSTER)
for _ in range(120):
    time.sleep(0.5)
    east.latest()
    if losers := [
        name
        for name in seen
        if east.complete and east.conflicts() and east.read(f"{name}.txt").text == "old\n"
    ]:
        break
(who, since), path = seen[losers[0]], f"{losers[0]}.txt"
who.observe(east.token)
updates = watched(losers[0], since)
told = sorted({it["path"] for update in updates for it in update["changes"]})
differ = sorted(it.after.path for it in who.diff(since, updates[-1]["token"]))
assert path in differ
texts = who.at(since).read(path).text, who.read(path).text
verdict(
    set(differ) <= set(told),
    f"{path} went from {texts[0]!r} to {texts[1]!r}; diff lists {differ}, and watch lists {told}",
)
