"""A decision restores a deleted file to a path that Ada's newer file has, so it waits. A landed change of hers is in her file and in another.
Someone keeps both files, which joins them, and undoes that. This is tried in 12 directories.
Wrong: the file that waited now has the path, so half of Ada's change is out of the tree. Right: the tree is as before the join.
`CONTROL=1` neither joins nor undoes."""

# Known issue: UNWRITTEN undo-of-a-join-gives-the-path-back-to-its-holder [wrong answer]

from office import *

up()
ada, bob = Who("ada"), Who("bob")
wrong = []
for n in range(12):
    path, other = f"{n}/p", f"{n}/other"
    bob.land(ogv.create(path, "bob\n"), ogv.create(other, "other\n"), message="Start")
    stale = bob.read(path)
    ada.land(ada.read(path).delete(), message="Delete")
    bob.land(stale.append("more\n"), message="Stale")
    deleted = (ada.conflicts(path) or unset("the edit is not held"))[0]
    ada.land(ogv.create(path, "ada\n"), message="Create")
    ada.land(ada.read(path).append("half\n"), ada.read(other).append("half\n"), message="Both")
    before = ada.read(path).text
    with contextlib.suppress(ogv.Error):  # A refusal would be right too.
        bob.decide(deleted, keep_all=True)
    for taken in [] if CONTROL else [it for it in ada.conflicts(path) if it.kind == "path_taken"]:
        ada.undo(ada.decide(taken, keep_all=True).op)
    if (after := ada.read(path).text) != before:
        wrong.append((before, after, ada.read(other).text))
verdict(not wrong, f"{len(wrong)} of 12", wrong[:1])
