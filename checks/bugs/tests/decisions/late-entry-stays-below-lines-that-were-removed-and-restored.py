"""B reads a changelog, and adds an entry under `Fixed`. Before it lands, A removes both sections, and they come back: by an undo, or
as a decision keeps A's rival.
Wrong: the entry stands above `Added`, and so above three lines that B saw above it. Right: it is under `Fixed` ("Your entry goes
below all that you saw above it", conflicts.md). CONTROL=1: it lands before the sections come back."""

# Known issue: A list entry lands in the wrong place if the sections around it were removed and restored after its author read them. [wrong answer]

from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "*.md=all\n"), message="Lists")
got = {}
for path in ("undo.md", "keep.md"):
    [f] = files(**{path: "top Added x Fixed y end"})
    enter = lambda: B.put(f, "top Added x Fixed entry y end")
    a = A.put(f, "top end")
    CONTROL and enter()
    C.undo(a) if path == "undo.md" else C.decide("--keep", C.put(f, "top Added X Fixed y end"))
    CONTROL or enter()
    got[path] = text(path)
lab.verdict(all("Fixed entry y" in it for it in got.values()), got)
