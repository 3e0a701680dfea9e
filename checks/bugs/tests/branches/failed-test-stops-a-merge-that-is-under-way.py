"""Regions are 300 ms apart. Ada submits a branch that has passed its test, and a moment later the tester records a failure. This is
tried with longer and longer moments.
Wrong: the failure is confirmed, and at its token the branch is open and "has failed the test". Then main gets its work.
Right: "A later failure on that state takes it back" (branches.md). If the merge wins, the tester is told, as by `close` and `reject`.
With CONTROL=1 the failure comes just before the submit."""

from clusterlab import *

c = Cluster("--round-trips", "300,300,300").as_default()
ada, cat = c.client("ada"), c.client("cat")
cli("protect", "src", "--approvals", 0, "--test", "unit", "--tester", "cat")


def submit(name):
    with contextlib.suppress(ogv.Error):
        ada.submit(name)


for n in range(2 if CONTROL else 12):
    name, then = f"fix{n}", None
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "line\n"), message="Fix")
    cat.latest()
    cat.record_test(seen := cat.branch(name), "unit", passed=True)
    submitting = threading.Thread(target=submit, args=[name])
    CONTROL or (submitting.start(), time.sleep(0.3 + 0.15 * n))
    with contextlib.suppress(ogv.Error):
        cat.record_test(seen, "unit", passed=False)
        then = [it.kind for it in cat.branch(name).needs]
    CONTROL and submitting.start()
    submitting.join()
    if then and f"src/{name}" in tree(cat):
        verdict(False, name, "read as blocked by", then, "but it is now", cat.branch(name).status)
verdict(True, "no failed branch was merged")
