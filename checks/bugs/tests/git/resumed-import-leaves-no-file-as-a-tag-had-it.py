"""Bea's commit on main sets `safe = yes` in three files, and adds one. An import with `--tags` then brings the merge of an older,
tagged branch, and ends while the tree visits that tag. A backup of that moment stands in for the kill.
Bob changes another line of one file, that very line of the second, and makes a file of his own at the new one's path.
Wrong: the next import ends with no clash or conflict, and his files have the tag's line for good.
Right: Bea's work is back under her name, or waits in a conflict. `CONTROL=1` leaves Bob out."""

from rescue import *

serve("bob")
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(name, files):
    for path, text in files.items():
        put(G / path, text)
    git(G, "add", "-A"), git(G, "commit", "-qm", "Commit", "--author", f"{name} <a@example.org>")


def version(safe):
    return {name: f"top\n{name}\nc\nd\nsafe = {safe}\n" for name in ("apart", "same", "idle")}


commit("Ada", version("no"))
git(G, "switch", "-qc", "maint"), commit("Ada", {"other": "fixed\n"}), git(G, "tag", "v1.1")
git(G, "switch", "-q", "main"), commit("Bea", version("yes") | {"new": "bea\n"})
cli("git", "import", G, "--tags")
git(G, "merge", "-q", "--no-edit", "maint"), cli("git", "import", G, "--tags")
cli("bundle", "export", "visit.bundle", "--at", "v1.1"), use_restored("visit.bundle")
bob = who("bob")
"= no" in bob.read("idle").text or unset("the backup missed the visit")
if not CONTROL:
    edits = bob.read("apart").replace("top", "bob"), bob.read("same").replace("= no", "= maybe")
    bob.land(*edits, ogv.create("new", "bob\n"), message="Edit")
for _ in range(2):
    cli("git", "import", G, "--tags"), bob.latest()
    last = [(it.author, it.text.strip()) for path in ("apart", "idle") for it in list(bob.blame(path))[-1:]]
    held = sorted({it["path"] for it in cli("conflicts")["conflicts"]})
    last == [("Bea", "safe = yes")] * 2 and held == ([] if CONTROL else ["new", "same"]) or verdict(False, last, held)
bobs = [bob.read(path).text for path in ("apart", "same", "new")]
verdict(CONTROL or "bob" in bobs[0] and "maybe" in bobs[1] and bobs[2] == "bob\n", bobs)
