# Input: `.ogvrules` has `NEWS=all`, and NEWS lacks its final newline. Ann appends an entry. Bob, from an older working copy, lands an entry and an edit of another file.
# Wrong: Bob's whole change is held, and stays so. Alone, the same entry is kept.
# Right: conflicts.md: "Such an insertion does not hold up a change to several files", as when NEWS ends in a newline (CONTROL=1).
from clusterlab import *

cluster = Cluster("--nodes", "1")
url = cluster.urls()["east"]
ann = cluster.agent("ann", url)
ann.land(
    ogv.create(".ogvrules", "NEWS=all\n"),
    ogv.create("NEWS", "head\n" if CONTROL else "head"),
    ogv.create("code", "1\n"),
    message="Start",
)
time.sleep(2.5)
cli("clone", url, ROOT / "copy")
ann.land(ann.read("NEWS").append("ann\n"), message="Ann")
(ROOT / "copy/NEWS").write_text("head\nbob\n")
(ROOT / "copy/code").write_text("2\n")
landed = cli("land", "-m", "Bob", cwd=ROOT / "copy")
time.sleep(4)
tree, conflicts = (
    {file.path: file.text for file in ann.at(ann.latest()).checkout()},
    [c.kind for c in ann.conflicts()],
)
verdict(
    not conflicts and tree["code"] == "2\n" and "bob" in tree["NEWS"],
    {"held": landed["held"], "conflicts": conflicts, "tree": tree},
)
