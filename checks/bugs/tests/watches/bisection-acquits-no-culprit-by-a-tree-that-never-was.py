"""A branch's draft uses the file `old`, and a later commit stops using it. Its last commit breaks the test. Main removes `old`
meanwhile, and merges the branch with no clash. In Git, every commit before the faulty one passes.
Wrong: the bisection names only the draft. Right: it names the faulty commit, alone or not. `CONTROL=1` has main keep `old`."""

from single import *

serve()
G, TEST = ROOT / "g", ["sh", "-c", "test -e $(cat uses)"]
git(ROOT, "init", "-q", "-b", "main", G)


def commit(message, files, passes=True):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", message)
    (subprocess.run(TEST, cwd=G).returncode == 0) == passes or unset(message)


commit("Start", {"old": "old\n", "new": "new\n", "uses": "new\n"}), git(G, "tag", "good")
git(G, "switch", "-qc", "side"), commit("Draft", {"uses": "old\n"})
for n in range(6):
    commit(f"Note {n}", {"notes": f"{n}\n"})
commit("Finish", {"uses": "new\n"}), commit("Break it", {"uses": "typo\n"}, passes=False)
git(G, "switch", "-q", "main")
CONTROL or git(G, "rm", "-q", "old")
commit("Tidy", {"other": "x\n"}), git(G, "merge", "-q", "--no-edit", "side")
cli("git", "import", G, "--tags")
blamed = [it["message"] for it in cli("bisect", "--good", "good", "--", *TEST)["operations"]]
verdict("Break it" in blamed, blamed)
