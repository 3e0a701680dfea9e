# Known issue: A line of a list that Git moves twice is lost once Git merges an export. [lost work]
"""Git moves `b` of a list to the top, and then to the end. Ada adds an entry, which is exported. An import holds the second move.
Git merges the export, and takes its order. Git is imported again.
Wrong: `b` is gone, with no conflict, though every version has it. Right: it is there once. `CONTROL=1` leaves the import between out."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({".ogvrules": "NEWS=all\n", "NEWS": "a\nb\nc\nd\n"}), cli("git", "import", G)
commit({"NEWS": "b\na\nc\nd\n"})
ada = ogv.connect(key=key("ada"))
ada.land(ada.read("NEWS").splice(2, 2, "ada\n"), message="Entry")
cli("git", "export", G)
commit({"NEWS": "a\nc\nd\nb\n"})
CONTROL or cli("git", "import", G)
ada.latest()
print("between:", ada.read("NEWS").text.split(), f"{len(ada.conflicts())} conflicts")
git(G, "merge", "-s", "ours", "--no-commit", "ogv"), commit({"NEWS": "a\nb\nada\nc\nd\n"})
cli("git", "import", G), ada.latest()
lines = ada.read("NEWS").text.split()
verdict(sorted(lines) == ["a", "ada", "b", "c", "d"], lines, f"{len(ada.conflicts())} conflicts")
