"""Ada adds an entry at the end of a list. In Git, a commit sorts that list, which moves its first line to the end.
Wrong: the import exits with 0, and that line is gone, with no conflict. Nobody has removed it.
Right: it is in the list once, whether Git's move lands or is held. `CONTROL=1` has no `.ogvrules`, so it is a plain file."""

# Known issue: UNWRITTEN line-that-git-moves-in-a-list-is-not-lost [lost work]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit({".ogvrules": "" if CONTROL else "plugins=all\n", "plugins": "zip\nauth\nbilling\ncart\n"})
ada = ogv.connect(key=key("ada"))
ada.land(ada.read("plugins").append("search\n"), message="Add search")
said = commit({"plugins": "auth\nbilling\ncart\nzip\n"})
ada.latest()
lines = ada.read("plugins").text.split()
verdict(lines.count("zip") == 1 and "search" in lines, lines, f"{len(ada.conflicts())} conflicts; clashes {said['clashes']}")
