"""Bob pushes a commit with an entry both to ogv and to the old Git server, beside an entry of Ada's. That commit is then
imported.
Wrong: main has his entry twice. Right: once. CONTROL=1 leaves out Ada's."""

from pushing import *

ada, old = up(), ROOT / "old"
git(ROOT, "init", "-q", "-b", "main", old)
put(old / ".ogvrules", "NEWS=all\nLOG=all\n"), put(old / "NEWS", "top\n"), put(old / "LOG", "top\n")
git(old, "add", "-A"), git(old, "commit", "-qm", "Start"), cli("git", "import", old)
git(ROOT, "clone", "-q", "--bare", old, MIRROR)
bob = Clone("bob")
if not CONTROL:
    ada.latest(), ada.land(ada.read("NEWS").append("Ada's fix\n"), message="Ada's")
bob.commit({"NEWS": "top\nBob's fix\n"}), bob.push("HEAD:main")
git(old, "pull", "-q", bob.dir)
status, said = run("git", "import", old)
news = tree(ada)["NEWS"]
expect(news.count("Bob's fix") == 1, repr(news), f"status {status}, clashes:", said.get("clashes"))

# The same by way of a branch, with an amend.
bob.commit({"LOG": "top\nBob's next\n"}), bob.push("HEAD:next")
bob.commit({"test": "A test\n"}, "--amend"), bob.push("--force", "HEAD:next"), cli("submit", "next")
CONTROL or (ada.latest(), ada.land(ada.read("LOG").append("Ada's next\n"), message="Ada's"))
git(old, "pull", "-q", bob.dir)
status, said = run("git", "import", old)
verdict(tree(ada)["LOG"].count("Bob's") == 1 and not ada.conflicts(), tree(ada), status, said)
