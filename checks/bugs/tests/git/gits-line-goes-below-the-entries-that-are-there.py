"""Gil appends a heading to a list in Git. Ada then adds two entries within one second, and Gil a line under his heading.
That is imported. Wrong: his heading goes between her entries, so her second is now under it.
Right: his lines come after those that are there, as the manual says. `CONTROL=1` has her entries come before his commits."""

# Known issue: Lines appended to a list in Git can be imported between existing entries instead of after them. [wrong answer]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    time.sleep(1.1)  # Git's dates are in whole seconds.
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({".ogvrules": "users=all\n", "users": "[guests]\n"})
cli("git", "import", G)
ada = ogv.connect(key=key("ada"))


def add_guests():
    time.sleep(1 - time.time() % 1)
    for line in ("amy\n", "bea\n"):
        ada.land(ada.read("users").append(line), message="Add a guest")


CONTROL and add_guests()
commit({"users": "[guests]\n[admins]\n"})
CONTROL or add_guests()
commit({"users": "[guests]\n[admins]\ngil\n"})
cli("git", "import", G), ada.latest()
lines = ada.read("users").text.split()
verdict(lines == ["[guests]", "amy", "bea", "[admins]", "gil"], lines)
