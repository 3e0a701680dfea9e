"""Ada removes a list's first line, which is exported. Git adds `gil` above that line, which is imported, and merges the export.
Ada removes `gil`. Git is imported again.
Wrong: `gil` is back, with no conflict. Right: it stays out. `CONTROL=1` leaves the merge out."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({".ogvrules": "NEWS=all\n", "NEWS": "a\nb\nc\n"}), cli("git", "import", G)
ada = ogv.connect(key=key("ada"))
ada.land(ada.read("NEWS").splice(0, 1, ""), message="Remove a")
cli("git", "export", G)
commit({"NEWS": "gil\na\nb\nc\n"}), cli("git", "import", G), ada.latest()
ada.read("NEWS").text == "gil\nb\nc\n" or unset("Git's line did not land")
if not CONTROL:
    git(G, "merge", "-s", "ours", "--no-commit", "ogv"), commit({"NEWS": "gil\nb\nc\n"})
ada.land(ada.read("NEWS").splice(0, 1, ""), message="Remove gil")
cli("git", "import", G), ada.latest()
lines = ada.read("NEWS").text.split()
verdict(lines == ["b", "c"], lines, f"{len(ada.conflicts())} conflicts")
