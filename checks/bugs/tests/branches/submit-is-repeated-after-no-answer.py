"""Python's `submit` gets no answer in time, as the nodes are far apart, and yet the merge lands. It is called again.
Wrong: "the branch has been merged", as an error. Right: the merge. One more call is then refused."""

from clusterlab import *

c = Cluster("--nodes", "3", "--regions", "3", "--round-trips", "400,400,400")
ada = c.client("ada")
for turn, timeout in enumerate([0.6, 0.8, 1, 1.2, 1.5, 2] * 2):
    name = f"b{turn}"
    ada.start_branch(name), ada.on(name).land(ogv.create(name, "line\n"), message="Add")
    hasty = None
    try:
        hasty = c.client("ada", timeout=timeout)
        hasty.submit(name)
    except ogv.Error as error:
        print(timeout, error)
        if (
            hasty
            and error.retryable
            and (merge := until(lambda: ada.latest() and ada.branch(name).merged_as, 6))
        ):
            break
else:
    unset("no submit landed without an answer")
c.up("--round-trips", "0")


def submit():
    try:
        return hasty.submit(name).op
    except ogv.Error as error:
        return not error.retryable and str(error)


got = until(submit, 60), until(submit, 60)
verdict(got[0] == merge and "has been merged" in got[1], got)
