# Input: Git has commits of 2020 and 2022 on its main branch, and merges in 2023 a branch with one of 2021.
# Right: the tree in the middle of 2021 has the first, and not that of 2022.
from single import *


def in_year(year, *command):
    os.environ["GIT_AUTHOR_DATE"] = os.environ["GIT_COMMITTER_DATE"] = f"{year}-01-01T00:00:00Z"
    git(G, *command, "-qm", str(year))


serve()
git(ROOT, "init", "-q", G := ROOT / "g")
for year, switch in (2020, "-c main"), (2021, "-c side"), (2022, "main"):
    git(G, "switch", *switch.split())
    put(G / str(year), f"{year}\n")
    git(G, "add", ".")
    in_year(year, "commit")
in_year(2023, "merge", "side")
cli("git", "import", G)
got = {file["path"] for file in cli("ls", "--at", "2021-07-01")["files"]}
verdict("2020" in got and "2022" not in got, got)
