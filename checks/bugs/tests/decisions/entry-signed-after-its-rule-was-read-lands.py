"""A and B have just added to a file. A rule makes it a list, and both read that rule. Each then adds a line at its end.
Wrong: B's is held, in a conflict. Right: both land, as an entry "conflicts with nothing", and both clients had seen the rule.
CONTROL=1: both connect again first."""

# Known issue: After a rule makes a file a list, entries from already connected clients can still conflict, though they have read the rule. [broken promise, race]

from story import *

A, B = start("AB")
files(L="0")
A.put("L", "0 1"), B.put("L", "0 1 2")
admin().land(ogv.create(".ogvrules", "L=all\n"), message="Make it a list")
for who in (A, B):
    who.repo = ogv.connect(key=who.key) if CONTROL else who.repo
    scene(who.repo.latest() and who.repo.read(".ogvrules").text)
seen = read("L")
A.put(seen, "0 1 2 a"), B.put(seen, "0 1 2 b")
verdict(text("L") == "0 1 2 a b" and not conflicts())
