"""Regions are 300 ms apart. Ada submits an approved branch, and Cat closes it a moment later, at the same node. This is tried
with longer and longer moments.
Wrong: the close succeeds, and the branch reads as closed. Then main gets its work, and it reads as merged.
Right: a branch that has read as closed is never merged. If the merge wins, the close fails or says so.
With CONTROL=1 the close comes just before the submit."""

# Known issue: Closing a branch just after it was submitted can succeed, yet the branch is then merged anyway. [wrong answer, race]

from clusterlab import *

c = Cluster("--round-trips", "300,300,300").as_default()
ada, bob, cat = (c.client(name) for name in ("ada", "bob", "cat"))
cli("protect", "src")


def submit(name):
    with contextlib.suppress(ogv.Error):
        ada.submit(name)


for n in range(2 if CONTROL else 9):
    name, then = f"fix{n}", None
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "line\n"), message="Fix")
    bob.latest(), bob.approve(name)
    submitting = threading.Thread(target=submit, args=[name])
    CONTROL or (submitting.start(), time.sleep(0.3 + 0.2 * n))
    with contextlib.suppress(ogv.Error):
        cat.close_branch(name)
        then = cat.branch(name).status
    CONTROL and submitting.start()
    submitting.join()
    if then == "closed" and f"src/{name}" in tree(cat):
        verdict(False, name, "was closed, and read so. It is now", cat.branch(name).status, "and main has its file")
verdict(True, "no closed branch was merged")
