"""Git's main gets a feature and the tag v2. An older maintenance branch, with the tag v1.1, is merged. Then Bea breaks the feature.
All is imported with `--tags`, and bisected from v2. Every commit of main before Bea's passes.
Wrong: the bisection tests the tree's visit to v1.1, which lacks the feature, and blames that visit. Bea's commit is not named.
Right: it names Bea's commit. `CONTROL=1` leaves the tag v1.1 out."""

# Known issue: In history imported with `--tags`, `bisect` can blame a merged maintenance branch's tag instead of the faulty commit. [wrong answer]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)


commit("Start", {"core": "old\n"})
git(G, "switch", "-qc", "maint"), commit("Fix", {"core": "fixed\n"})
CONTROL or git(G, "tag", "v1.1")
git(G, "switch", "-q", "main"), commit("Add the feature", {"feature": "fine\n"}), git(G, "tag", "v2")
git(G, "merge", "-q", "--no-edit", "maint")
commit("Break it", {"feature": "bust\n"})
ends = [git(G, "rev-parse", "HEAD")]
for n in range(7):
    commit(f"Later {n}", {"other": f"{n}\n"}), ends.append(git(G, "rev-parse", "HEAD"))
cli("git", "import", G, "--tags")

blamed = []
for end in ends:
    found = cli("bisect", "--good", "v2", "--bad", cli("git", "at", end)["token"], "--", "grep", "-q", "fine", "feature")
    blamed.append([it["message"][:24] for it in found["operations"]])
verdict(all("Break it" in it for it in blamed), "for each of eight bad ends, it blamed", blamed)
