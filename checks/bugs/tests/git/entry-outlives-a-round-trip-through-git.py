"""Both sides only append to a changelog. Ada adds an entry, which is exported. Gil adds one in Git, which is imported.
Git merges the export, and keeps both lines. Ada adds a second entry, and Git is imported again.
Wrong: Ada's first entry is gone from the tree, with no conflict, though Git has it too. Right: each entry is there once.
`CONTROL=1` leaves her second entry out."""

# Known issue: UNWRITTEN entry-outlives-a-round-trip-through-git [lost work]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({".ogvrules": "NEWS=all\n", ".gitattributes": "NEWS merge=union\n", "NEWS": "old\n"})
cli("git", "import", G)
ada = ogv.connect(key=key("ada"))
ada.land(ada.read("NEWS").append("ada-1\n"), message="One")
cli("git", "export", G)
time.sleep(1.1)  # Git's dates are in whole seconds.
commit({"NEWS": "old\ngil\n"}), cli("git", "import", G)
git(G, "merge", "--no-edit", "ogv")
CONTROL or ada.land(ada.read("NEWS").append("ada-2\n"), message="Two")
cli("git", "import", G), ada.latest()
lines, gits = ada.read("NEWS").text.split(), (G / "NEWS").read_text().split()
verdict(sorted(lines) == sorted(gits + ["ada-2"] * (not CONTROL)), "ogv:", lines, "Git:", gits, f"{len(ada.conflicts())} conflicts")
