"""Bob lands a new file from his working copy, and Cat adds a line to it over MCP. Ann's new file at that path, which she had signed before,
is then held. An admin keeps Ann's, and is told that this removes Bob's line and Cat's.

Wrong: neither hears of it. `watch --mine` has no `removed`, Bob's `status` and `sync` name no loss, and MCP's `wait` says "Nothing new has
happened to your edits". The decision deletes their file by an edit that settles nothing there, so no notice is made.
Right: an author is told when a decision takes lines of theirs out of the tree.
CONTROL=1: Ann's held edit is a rewrite of the same file, which was there already.
"""

# Known issue: Authors are not notified when a decision deletes their file to give its path to someone else's new file. [broken promise]

from desk import *

admin = up()
create(admin, {"README": "r\n"} | ({"util.py": "old\n"} if CONTROL else {}))
ann, bob = agent(admin, "ann"), agent(admin, "bob")
cat = Mcp("--key", new_key("cat", "--agent"))
cli("clone", os.environ["OGV_URL"], ROOT / "copy", who="bob")

change = ann.sign(ann.read("util.py").write("ann\n") if CONTROL else ogv.create("util.py", "ann\n"), message="Ann")
put("copy/util.py", "bob\nend\n")
cli("land", "-m", "Bob", cwd=ROOT / "copy")
cat("read", path="util.py")
need(cat("edit", path="util.py", old="end", new="cat\nend", message="Cat").startswith("Landed"), "Cat's edit")
held = ann.send(change)
need(held.held, "Ann's is not held")

cat("wait", seconds=0)
since = admin.latest()
decided = admin.decide(admin.conflict(held.conflicts[0]), keep="ann")
need({"bob", "cat"} <= {it.author for it in decided.removed}, f"the decision has removed {decided.removed}")
bob.latest()
notices = [it.happened for update in bob.watch(mine=True, after=since, timeout=3) for it in update.notices]
news = cat("wait", seconds=0)
said = "".join((done := execute(it, cwd=ROOT / "copy")).stdout + done.stderr for it in ("status", "sync"))
verdict(
    "removed" in notices and "removed" in news,
    f"Bob's notices: {notices}; Cat's wait: {news!r}; Bob's status and sync: {said!r}; the tree: {tree(admin)}",
)
