"""Main changes, moves and adds files, and is imported. Bob reads each, and a later import visits two tags of an older branch.
Right: the tags have Git's trees, no line changes its author, Bob's edits land, and so do a later commit and an undo of an earlier one."""

from single import *

serve()
G, bob = ROOT / "g", ogv.connect(key=key("bob"))
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)


commit("Start", {"edited": numbers(9), "old": numbers(20), "undone": "1\n", "binary": "\0 1"})
git(G, "switch", "-qc", "maint")
for n in "12":
    commit("Fix", {"fix": f"{n}\n"}), git(G, "tag", f"v1.{n}")
git(G, "switch", "-q", "main"), git(G, "mv", "old", "moved")
new = {"edited": numbers(9), "moved": numbers(20), "added": "<1>\n"}
new = {path: text.replace("<1>", "main") for path, text in new.items()}
commit("Change", new | {"binary": "\0 2"}), commit("Mistake", {"undone": "2\n"})
cli("git", "import", G), bob.latest()
blame = lambda: [[it.op for it in bob.blame(path)] for path in (*new, "binary")]
before, edits = blame(), [bob.read(path).write(text.replace("main", "bob")) for path, text in new.items()]
git(G, "merge", "-q", "--no-edit", "maint")
cli("git", "import", G, "--tags")["tags"] == ["v1.1", "v1.2"] or verdict(False, "a tag is missing")
bob.latest()
blame() == before or verdict(False, "authors have changed")
held = [bob.land(edit, message="Edit").held for edit in edits]
commit("Later", {"edited": new["edited"] + "later\n"}), cli("git", "import", G)
cli("undo", next(it.op for it in bob.log() if it.message == "Mistake")), cli("verify"), cli("log", "-p")
got = [cli("cat", path)["text"] for path in ("edited", "undone", "fix")]
wanted = [new["edited"].replace("main", "bob") + "later\n", "1\n", "2\n"]
verdict(not any(held) and got == wanted and not cli("conflicts")["conflicts"], held, got)
