"""Regions are 300 ms apart. Ada submits a branch that nobody has approved, and a moment later an admin protects its directory, and
then reads main and the branch. This is tried with longer and longer moments.
Wrong: `protect` has succeeded, main lacks the file, and the branch reads as needing an approval. Then main gets the file.
Right: once a rule is confirmed, its paths change only by a merge that meets it. `close` and `reject` wait for such a merge.
With CONTROL=1 the rule comes just before the submit."""

from clusterlab import *

c = Cluster("--round-trips", "300,300,300").as_default()
ada, cat = c.client("ada"), c.client("cat")


def submit(name):
    with contextlib.suppress(ogv.Error):
        ada.submit(name)


for n in range(2 if CONTROL else 12):
    name = f"dir{n}"
    ada.start_branch(name), ada.on(name).land(ogv.create(f"{name}/file", "line\n"), message="Add")
    submitting = threading.Thread(target=submit, args=[name])
    CONTROL or (submitting.start(), time.sleep(0.3 + 0.15 * n))
    then = cat.at(cli("protect", name)["token"])
    CONTROL and submitting.start()
    submitting.join()
    needs = [it.kind for it in then.branch(name).needs]
    if needs and f"{name}/file" in tree(cat):
        verdict(False, "when `protect` ended,", name, "was open and needed", needs, "but it is now", cat.branch(name).status)
verdict(True, "nothing was merged after its rule")
