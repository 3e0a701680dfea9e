"""A branch changes a line that main changes too, and a later commit of it breaks a test. The merge settles the clash.
Wrong: `bisect` tests a tree with both lines, which Git never had, and blames the first commit. Right: it names the guilty one."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)


commit("Start", {"state": "fine\n", "limit": "1\n"}), git(G, "tag", "v1"), git(G, "switch", "-qc", "topic")
commit("Prepare", {"notes": "x\n"}), commit("Raise", {"limit": "2\n"}), commit("Break it", {"state": "bust\n"})
git(G, "switch", "-q", "main"), commit("Raise too", {"limit": "3\n"})
git(G, "merge", "-q", "--no-edit", "-X", "ours", "topic")
cli("git", "import", G, "--tags")
test = "sh", "-c", "grep -q fine state && test $(wc -l < limit) = 1"
blamed = [it["message"] for it in cli("bisect", "--good", "v1", "--", *test)["operations"]]
verdict("Break it" in blamed and "Prepare" not in blamed, blamed)
