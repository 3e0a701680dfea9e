"""Git merges a branch of 40 commits, of which the 17th breaks a test. That is imported, and bisected.
Wrong: it names all 40. Right: it names that one, as `git bisect` does. `CONTROL=1` merges before main has moved."""

# Known issue: `bisect` can name every commit of a merged Git branch instead of the one that broke the test. [broken promise]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)


commit("Start", {"state": "fine\n"}), git(G, "tag", "v1"), git(G, "switch", "-qc", "topic")
for n in range(1, 41):
    commit("Break it", {"state": "bust\n"}) if n == 17 else commit(f"Part {n}", {f"part{n}": f"{n}\n"})
git(G, "switch", "-q", "main")
CONTROL or commit("Meanwhile", {"other": "x\n"})
git(G, "merge", "-q", "--no-ff", "--no-edit", "topic")
cli("git", "import", G, "--tags")
blamed = [it["message"] for it in cli("bisect", "--good", "v1", "--", "grep", "-q", "fine", "state")["operations"]]
verdict(blamed == ["Break it"], f"it names {len(blamed)} changes")
