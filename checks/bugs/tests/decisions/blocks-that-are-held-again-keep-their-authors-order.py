"""A's line is in the tree, and those of B, C, D and E are held at the same place, in that order. All is kept, that is undone,
and all is kept again. It is played in three files.
Wrong: the held lines are now in an order that depends on hashes. Right: "they are in the order of their authors' clocks".
`CONTROL=1` leaves out the first decision and its undo."""

# Known issue: Keeping all sides of a conflict, undoing that and keeping all again puts the held lines in arbitrary order instead of time order. [wrong answer]

from story import *

authors = start("ABCDE")
got = {}
for f in files(f="1 2", g="1 2", h="1 2"):
    for each in authors:
        each.put(f, f"1 {each.name.lower()} 2")
    CONTROL or authors[0].undo(authors[0].decide("--all"))
    authors[0].decide("--all")
    got[f.path] = text(f.path)
verdict(set(got.values()) == {"1 a b c d e 2"}, got)
