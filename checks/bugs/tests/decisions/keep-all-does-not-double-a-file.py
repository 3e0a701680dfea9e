"""A held move of `f` to a path that is taken is decided with keep-all, which joins f's text to that file.
Then an older held change, which has an edit of `f`, is decided with keep-all too. No two steps race.

Wrong: the second decision restores `f` with all its text, so each of its lines is now in the tree twice. Its result says nothing of that.
What is right: a decision never doubles a line. Only the held line is added, or the decision is refused.
"""

import ogv
from clusterlab import *

cluster = Cluster("--nodes", "1", "--regions", "1")
url = cluster.urls()["east"]
ada, bob, cy = (cluster.agent(name, url) for name in ("ada", "bob", "cy"))
ada.land(
    ogv.create("f", "one\ntwo\nthree\n"), ogv.create("g", "g\n"), ogv.create("h", "h\n"), message="start"
)
f, g, h = ada.read_many(["f", "g", "h"])
move = bob.sign(f.move("new"), h.append("moved\n"), message="move")
ada.land(ogv.create("new", "new\n"), f.replace("three", "ada"), message="first")
moved = bob.send(move)
edited = cy.land(f.replace("three", "cy"), g.append("cy too\n"), message="stale")
assert moved.held and edited.held
for held in (moved, edited):
    ada.latest()
    try:
        result = ada.decide(ada.conflict(held.conflicts[0]), keep_all=True)
        print("left:", result.left, "tree:", {file.path: file.text for file in ada.checkout()})
    except ogv.Error as error:
        assert held is edited, error
        print("refused:", error)
files = {file.path: file.text for file in ada.at(ada.latest()).checkout()}
places = [path for path, text in files.items() if "two\n" in text]
verdict(len(places) == 1, f"the line 'two' is in {places}")
