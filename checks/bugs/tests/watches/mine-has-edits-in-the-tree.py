"""`conflicts --mine`, `status` and `watch --mine` leave out conflicts that name an edit of yours which is in the tree.

Input: (1) Ann and Bob each change one line, and Cy's stale edit of both lines is held. (2) Dee changes a line, and Cy's stale change to that line
and to another file is held whole.
Wrong: `conflicts` names Ann, Bob and Dee as contenders, but only one of Ann and Bob, and not Dee, finds the conflict with --mine.
Right: --mine lists "those that name an edit of yours".
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
people = ann, bob, cy, dee = [cluster.agent(name) for name in ("ann", "bob", "cy", "dee")]
cy.land(*[ogv.create(name, numbers(10)) for name in ("f.txt", "g.txt", "h.txt")], message="base")
f, g, h = cy.read_many(["f.txt", "g.txt", "h.txt"])
for who, path, line in ((ann, "f.txt", "<2>"), (bob, "f.txt", "<6>"), (dee, "g.txt", "<2>")):
    who.latest()
    who.land(who.read(path).replace(line, "new"), message="one line")
assert cy.land(f.splice(1, 8, "cy\n"), message="both lines").held
assert cy.land(g.replace("<2>", "cy"), h.replace("<2>", "cy"), message="two files").held
time.sleep(0.3)
missed, everything = [], cli("conflicts")["conflicts"]
for name in ("ann", "bob", "dee"):
    named = {
        it["id"]: it["kind"] for it in everything if any(each["author"] == name for each in it["contenders"])
    }
    assert named, everything
    mine = {it["id"] for it in cli("conflicts", "--mine", who=name)["conflicts"]}
    missed += [(name, kind) for id, kind in named.items() if id not in mine]
verdict(not missed, f"named as a contender, but not listed by --mine: {missed}")
