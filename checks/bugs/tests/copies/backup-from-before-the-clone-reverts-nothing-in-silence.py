"""Files have several edits from before Bob's clone, on main and on a branch. He puts back older versions, one of them edited.
Wrong: a land takes those edits out. Right: each is refused until it is named, and a new rewrite of the last edit lands."""

from desk import *

ada, old = up(), numbers(9)
create(ada, dict.fromkeys(["added", "removed", "rewritten", "on-branch"], old) | {"image": b"\0old"})
for step in range(6):
    ada.land(ada.read("added").append(f"fix {step}\n"), message="Fix")
ada.land(ada.read("removed").write(old.replace("<5>\n", "")), message="Remove")
ada.land(ada.read("rewritten").write(old.replace("<5>\n", "five\n")), message="Rewrite")
ada.land(ada.read("image").write(b"\0new"), message="Draw")
cli("clone", os.environ["OGV_URL"], "first")
put("first/on-branch", old + "fix\n")
cli("land", "--branch", "fix", "-m", "Fix", cwd=ROOT / "first")
new_key("bob")
cli("clone", os.environ["OGV_URL"], "main", who="bob")
cli("clone", os.environ["OGV_URL"], "branch", "--branch", "fix", who="bob")

stale = {"added": old.replace("<2>\n", "two\n").encode(), "removed": old.encode(), "image": b"\0old"}
for copy, files in [(ROOT / "main", stale), (ROOT / "branch", stale | {"on-branch": old.encode()})]:
    for path, text in files.items():
        (copy / path).write_bytes(text)
        status, said = run("land", "-m", "Edit", cwd=copy)
        (status != 0 and "takes back" in str(said)) or verdict(False, copy, path, said)
        cli("sync", "--discard", path, cwd=copy)

put("main/rewritten", old.replace("<5>\n", "FIVE\n"))
said = [run("land", "-m", "Rewrite", cwd=ROOT / "main")]
put("main/removed", old)
said += [run("land", "-m", "Put back", "removed", cwd=ROOT / "main")]
now = [cli("cat", path) for path in ("rewritten", "removed")]
verdict([it[0] for it in said] == [0, 0] and "FIVE" in str(now[0]) and "5" in str(now[1]), said, now)
