"""A rewrites four lines of a changelog, line for line. B reads that, and adds an entry under `ADDED`. A is undone before it lands.
Wrong: the entry is at the end of `Fixed`. Right: it is under `Added`. CONTROL=1: it lands before the undo."""

# Known issue: A list entry can land in the wrong section if the rewrite it was based on is undone first. [wrong answer]

from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "L=all\n"), message="A list")
files(L="top Added x Fixed y end")
a = A.put("L", "top ADDED X FIXED Y end")
seen = read("L")
enter = lambda: B.put(seen, "top ADDED X entry FIXED Y end")
CONTROL and enter()
C.undo(a)
CONTROL or enter()
verdict(text("L") == "top Added x entry Fixed y end")
