"""Ada adds a line and a file, which are exported. Git never merges that. Gil happens to add the same, and reverts it.
He does so on main, and then on a branch that is merged.
Wrong: his commit is taken for a squash, so his revert takes her work. Right: hers stays. With CONTROL=1 nothing is exported."""

from imported import *

ada = start_from_git({"main": numbers(9), "side": numbers(9)})
for case in "main", "side":
    both = {case: "import os\n" + numbers(9), f"{case}.new": "new\n"}
    ada.land(ada.read(case).write(both[case]), ogv.create(f"{case}.new", "new\n"), message="Import")
    CONTROL or cli("git", "export", "g")
    before = tree(ada)
    if case == "side":
        git("g", "branch", "side"), git("g", "commit", "--allow-empty", "-qm", "Other"), git("g", "switch", "-q", "side")
    commit_all(both, "Try"), git("g", "revert", "--no-edit", "HEAD")
    if case == "side":
        git("g", "switch", "-q", "main"), git("g", "merge", "--no-edit", "side")
    said = cli("git", "import", "g")
    tree(ada) == before or verdict(False, case, tree(ada), said)
verdict(True)
