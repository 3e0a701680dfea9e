"""Bob pushes a commit with an entry to a branch of ogv's, and to the old Git server. That is imported, and the branch is submitted.
Wrong: main has the entry twice. Right: once. CONTROL=1 submits before the import."""

from pushing import *

ada, old = up(), ROOT / "old"
git(ROOT, "init", "-q", "-b", "main", old)
put(old / ".ogvrules", "NEWS=all\n"), put(old / "NEWS", "top\n")
git(old, "add", "-A"), git(old, "commit", "-qm", "Start"), cli("git", "import", old)
git(ROOT, "clone", "-q", "--bare", old, MIRROR)
bob = Clone("bob")
bob.commit({"NEWS": "top\nBob's fix\n"}), bob.push("HEAD:fix"), git(old, "pull", "-q", bob.dir)
CONTROL and cli("submit", "fix")
cli("git", "import", old), run("submit", "fix")
verdict(tree(ada)["NEWS"].count("Bob's fix") == 1, tree(ada))
