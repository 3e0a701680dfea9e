# Input: Git's HEAD in a copy is from before an edit, a delete, a move and a new file that a sync brought, and before the copy's own land. Git puts it all back.
# Right: a land refuses each, even after an edit elsewhere in the file. After a discard it lands, and so does a file that is named.
from single import *

serve()
fill({name: name + "\n" + numbers(9) for name in ("edited", "own")} | {"deleted": "old\n", "from": "moved\n"})
w, repo = clone("w"), ogv.connect()
git(w, "init", "-q")
cli("git", "export", ".", cwd=w)
git(w, "reset", "-q", "ogv")
edits = repo.read("edited").append("fix\n"), repo.read("deleted").delete(), repo.read("from").move("to")
repo.land(*edits, ogv.create("added", "new\n"), message="All")
cli("sync", cwd=w)
put(w / "own", "mine\n")
cli("land", "-m", "Own", cwd=w)
git(w, "checkout", "--", ".")
git(w, "clean", "-fq")
put(w / "edited", "more\n" + (w / "edited").read_text())
said = run("land", "-m", "More", cwd=w).stderr
missed = [path for path in ("edited", "own", "deleted", "from", "added") if f'"{path}"' not in said]
cli("land", "-m", "Meant", "own", "deleted", "from", cwd=w)
cli("sync", "--discard", "edited", "added", cwd=w)
put(w / "edited", "more\n" + (w / "edited").read_text())
cli("land", "-m", "More", cwd=w)
verdict(not missed and cli("cat", "edited")["text"] == f"more\nedited\n{numbers(9)}fix\n", missed, said)
