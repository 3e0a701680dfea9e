"""Two decisions on one held change, on two sides of a cut, leave half of that change in the tree for good.

Input: two regions with regional placement. Ann's change edits `api` and adds `caller`, and is held. In a cut, east keeps
it and west drops it. Then the cut heals. It is done twice, with each side deciding first once.
Without the fix: in one order the keep is overruled in `api`, but its `caller` stays in the tree. No node voids the decision that lost.
What is right: all of Ann's change is in the tree, or none. docs/concepts.md says that after the heal "a node voids a
change that has lost a contest for lines or for a file's name, so that it is held whole". No path is taken here, no file
is deleted, and nothing is built on a voided change.
"""

import time

import office
from office import ROOT, Who, cli, confine, ogv, until_apart, until_healed

confine()
nodes = {
    node["region"]: node["url"]
    for node in office.up("--nodes", "2", "--regions", "2", "--placement", "regional")
}
ann, bob, east, west = (
    Who("ann", nodes["east"]),
    Who("bob", nodes["east"]),
    Who("e", nodes["east"]),
    Who("w", nodes["west"]),
)
cases, held = ("keep-first", "drop-first"), {}
for case in cases:
    bob.do(ogv.create(f"{case}/api", "old\n"))
    stale = ann.read(f"{case}/api")
    bob.do(bob.read(f"{case}/api").write("bob\n"))
    held[case] = ann.do(stale.write("ann\n"), ogv.create(f"{case}/caller", "ann\n")).op
seen = {(who.name, case): who.conflicts(case)[0] for who in (east, west) for case in cases}
[conflict.text for conflict in seen.values()]
cli("cluster", "cut", f"{ROOT}/c", "east")
until_apart(east.repo, west.repo)
keep = lambda case: east.decide(seen["e", case], keep=held[case])
drop = lambda case: west.decide(seen["w", case], drop=True)
results = [keep("keep-first"), drop("keep-first"), drop("drop-first"), keep("drop-first")]
if not all(result.saved and not result.held for result in results):
    raise SystemExit(2)
cli("cluster", "heal", f"{ROOT}/c")
until_healed(bob.repo, west.repo)
time.sleep(15)

split = []
for case in cases:
    files, _ = office.show(bob, case, case)
    if (files[f"{case}/api"] == ["ann(ann)"]) != (f"{case}/caller" in files):
        split.append(files)
office.verdict(not split, split)
