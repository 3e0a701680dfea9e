"""Two machines, such as two runners of one CI job, import the same six new commits at the same moment, five times over.
Wrong: both exit with 0, commits are in the log twice, and conflicts are open though nobody else has worked.
Right: each commit comes in once, and the tree is Git's. One import may fail retryably. `CONTROL=1` runs them in turn."""

# Known issue: Two machines importing the same Git commits at once can both succeed, duplicating commits in the log and opening conflicts. [wrong answer, race]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
keys = [key(name, "--vouch") for name in ("one", "two")]


def commit(n):
    with open(G / f"f{n % 3}", "a") as file:
        print(f"line {n}", file=file)
    git(G, "add", "-A"), git(G, "commit", "-qm", f"Commit {n}")


[commit(n) for n in range(3)], cli("git", "import", G)
imports = []
for first in range(3, 33, 6):
    [commit(n) for n in range(first, first + 6)]
    for file in keys:
        machine = os.environ | {"OGV_HOME": str(ROOT / f"home-{file.stem}")}
        imports.append(start([OGV, "git", "import", G, "--key", file], env=machine, stdout=subprocess.DEVNULL))
        CONTROL and imports[-1].wait()
    statuses = [it.wait(60) for it in imports]
    cli("git", "import", G), repo.latest()
logged = sum(it.message.startswith("Commit") for it in repo.log())
unlike = [it.path for it in repo.checkout() if it.text != (G / it.path).read_text()]
conflicts = len(repo.conflicts())
verdict(logged == 33 and not unlike and not conflicts, f"{statuses}; {logged} entries for 33 commits; {conflicts} conflicts; unlike Git's: {unlike}")
