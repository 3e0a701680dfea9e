"""Ada moves a directory in ogv. Git, which has not, gets a commit that is imported, and Bob pushes a new file in the old
directory on top of that.
Wrong: it stays there. Right: it follows the move. CONTROL=1 has Ada move it after that import."""

from pushing import *

ada, old = up(), ROOT / "server"
git(ROOT, "init", "-q", "-b", "main", old)


def imports(files):
    for path, text in files.items():
        put(old / path, text)
    git(old, "add", "-A"), git(old, "commit", "-qm", "Change"), cli("git", "import", old)


move = lambda: (ada.latest(), ada.land(ogv.move_directory("old", "new"), message="Rename"))
imports({"old/a": "a\n", "old/b": "b\n"})
CONTROL or move()
imports({"README": "A shop\n"})
CONTROL and move()
git(ROOT, "clone", "-q", "--bare", old, MIRROR)
bob = Clone("bob")
bob.commit({"old/c": "c\n"})
status, said = bob.run("push", "origin", "HEAD:main")
files = sorted(tree(ada))
verdict("old/c" not in files, f"status {status}:", said.splitlines()[0], "| main has", files)
