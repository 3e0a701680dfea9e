"""Ada lands and exports five times. Gil commits once on top of that, and she imports it.
git.md: "Exports that Git has merged are not imported again".
Wrong: "Imported 6 commits by 1 author". Right: one. With CONTROL=1 he commits on main, which has no exports.
"""

from imported import *

ada = start_from_git({"ada": "", "gil": ""})
for n in range(5):
    ada.land(ada.read("ada").append(f"{n}\n"), message="Ada")
    cli("git", "export", "g")
git("g", "switch", "-qc", "feature", "main" if CONTROL else "ogv")
commit_all({"gil": "1\n"}, "Gil")
said = cli("git", "import", "g")
need(tree(ada)["gil"] == "1\n", "his commit did not come in")
verdict(said["commits"] == 1, said)
