"""One of the north's two nodes is cut off from all other nodes. Ada makes some tags in the east, and a release line from each.
New clients in the north read each line exactly at her token.
Wrong: a read fails for good with `not_found`, and advises closing the line. Right: each succeeds, or fails retryably.
CONTROL=1 cuts no link."""

from storelab import *

c = Cluster(2, proxied=True)
ada = c.client("ada", timeout=60)
ada.land(ogv.create("f", "f\n"), message="Start")
# A tag's id decides which node is asked for it, so there are several.
readers = {f"line{n}": c.client("cy", "north-1", timeout=20) for n in range(16)}
for other in () if CONTROL else c.names[:-1]:
    c.wires.blocked |= {("north-2", other), (other, "north-2")}
for name in readers:
    ada.tag(f"start-of-{name}")
    ada.start_branch(name, from_tag=f"start-of-{name}")
errors = []
for name, cy in readers.items():
    try:
        cy.at(ada.token).on(name).read("f")
    except ogv.Error as error:
        errors += [] if error.retryable else [f"{error.code}: {error}"]
verdict(not errors, f"{len(errors)} of {len(readers)} failed for good", errors[:1])
