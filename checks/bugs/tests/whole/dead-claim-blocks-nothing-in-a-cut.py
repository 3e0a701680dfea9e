"""Input: regional placement, during a cut. A node in east is killed between a claim and its Publish. Bob, also in east, then lands a change to two of those files.
Without the fix: a node voids a claim only after hearing from every group, so nothing ends the dead claim. Bob's change, and each later
one on those lines, fails as not confirmed for as long as the cut lasts.
Right: the witnesses void it within seconds, while that node is still down, and Bob's lands."""

import threading

from clusterlab import *

confine()
c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in "ab"})
c.known_key("ada")
bob = c.client("bob", "east-2", timeout=20)
http = Http(c, "bob", "east-2")
c.admin("cut", "west")
until_apart(bob)


def kill_once_saved():
    until(lambda: bob.latest() != before, 30, 0)
    c.kill("east-1")


def voids():
    return sum(
        node["metrics"].get("voided_claims_total", 0) for node in http("status") if node["name"] != "east-1"
    )


for n in range(10):
    before, earlier = bob.latest(), voids()
    (killing := threading.Thread(target=kill_once_saved)).start()
    with contextlib.suppress(ogv.NotConfirmed):  # So many files take a while to try.
        c.client("ada", timeout=3).land(*(ogv.create(f"{n}/{k}", "") for k in range(8000)), message="ada")
    killing.join()
    is_voided = until(lambda earlier=earlier: voids() > earlier, 15)
    c.start("east-1")  # Only it serves some of east's files.
    until(lambda: c.is_ready("east-1"), 60) or unset("it did not start")
    if is_voided and bob.latest() and not bob.read_many([f"{n}/0"], missing_ok=True):
        try:
            verdict(
                not bob.land(*(ogv.create(f"{n}/{k}", "bob\n") for k in (0, 1)), message="bob").held,
                "it is not kept waiting",
            )
        except ogv.Error as error:
            verdict(False, f"{error.code}: {error}")
unset("no claim was voided while its node was down")
