"""Ten commits are imported. A pull request that began at the second is merged. A CI job imports that from a clone of depth 2,
and deepens it for as long as it is told to.
Wrong: the first two commits are imported again, and are in the log twice.
Right: each is there once. With CONTROL=1 the job fetches with `--unshallow`.
"""

from desk import *


def commit(name):
    put(f"g/{name}", f"{name}\n"), git("g", "add", "-A"), git("g", "commit", "-qm", f"Add {name}")


ada = up()
git(".", "init", "-qb", "main", "g")
for name in range(10):
    commit(name)
cli("git", "import", "g")
git("g", "switch", "-qc", "request", "HEAD~8"), commit("new")
git("g", "switch", "-q", "main"), git("g", "merge", "request", "-m", "Merge")

git(".", "clone", "-q", "--depth=2", f"file://{ROOT}/g", "ci")
deepen = lambda: git("ci", "fetch", "-q", "--unshallow" if CONTROL else "--deepen=1")
need(any(not run("git", "import", "ci")[0] or deepen() for _ in range(12)), "no import succeeded")
ada.latest()
messages = [it.message for it in ada.log() if it.message.startswith("Add")]
verdict(len(messages) == len(set(messages)) == 11, messages)
