# Known issue: If any region of a `regional` cluster is cut off, no branch can be submitted, not even in the first region. Submit after the heal. [broken promise]
"""Broken promise: with `regional` placement, no branch can be submitted and no `git push` reaches main while any one region is cut off,
not even in the home region, where changes to several files land at once.

Promise (docs/branches.md, "Limits"): with `regional` placement a start, review, close, submit or rule acts "on what your side of a
partition has". docs/operating.md, "Placement": a change to several files "lands on the side with the first region". Only one with
`--if-unchanged` is said to wait for the heal.

Steps: west is cut off. In the east, Bob lands a change to two files, and submits a branch. No path is protected.
Wrong: three tries of 8 s end in `not_confirmed`. CONTROL=1 leaves the cut out.

Cause: a merge always has a `Basis`, even one with no paths (`submit` in repo/src/branch/merge.rs). `Driver::look`
(node/src/ingest/claims/driver.rs) takes any `read` for a condition, and then asks that every group be heard.
"""

from clusterlab import *

confine()
c = Cluster("--placement", "regional")
c.fill({"a": "a\n", "b": "b\n"})
bob = c.client("bob", timeout=8)
bob.start_branch("fix"), bob.on("fix").land(ogv.create("bob.py", "x\n"), message="Fix")
if not CONTROL:
    c.admin("cut", "west")
    until_apart(bob)
bob.land(bob.read("a").append("more\n"), bob.read("b").append("more\n"), message="Two").held and unset("held")
said = []
for _ in range(3):
    try:
        verdict(bob.submit("fix").saved, "merged")
    except ogv.Error as error:
        said.append(f"{error.code}: {error}")
verdict(False, said[-1])
