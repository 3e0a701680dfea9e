"""A branch's commit moves `tool` to `tool/main`, which breaks a test. Main moves on, and merges the branch with no clash.
Wrong: that commit is imported as an empty one, and the bisection leaves it out. Right: it is named.
`CONTROL=1` moves the file to another directory."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)


commit("Start", {"tool": "code\n"}), git(G, "tag", "good")
git(G, "switch", "-qc", "side"), git(G, "rm", "-q", "tool")
commit("Break it", {"bin/main" if CONTROL else "tool/main": "code\n"}), commit("Note", {"notes": "x\n"})
git(G, "switch", "-q", "main"), commit("Other", {"other": "y\n"}), git(G, "merge", "-q", "--no-edit", "side")
cli("git", "import", G, "--tags")
blamed = [it["message"] for it in cli("bisect", "--good", "good", "--", "test", "-f", "tool")["operations"]]
verdict("Break it" in blamed, blamed)
