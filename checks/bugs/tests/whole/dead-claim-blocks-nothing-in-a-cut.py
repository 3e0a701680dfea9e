"""Input: regional placement, during a partition. A node in east is killed between a claim and its Publish. Bob, also in east, then lands a change to two of those files.
Without the fix: a node voids a claim only after hearing from every group, so nothing ends the dead claim. Bob's change, and each later
one on those lines, fails as not confirmed for as long as the cut lasts.
Right: the witnesses void it within seconds, while that node is still down, and Bob's lands."""

from clusterlab import *

# She dies with her node, so she needs no short timeout and sends nothing again. So many files take a while to try.
ADA = """import ogv, sys
url, key, n = sys.argv[1:]
ogv.connect(url, key=key, timeout=120).land(*(ogv.create(f"{n}/{k}", "") for k in range(8000)), message="ada")"""

confine()
c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in "ab"})
key = c.known_key("ada")
bob = c.client("bob", "east-2", timeout=20)
http = Http(c, "bob", "east-2")
c.admin("cut", "west")
until_apart(bob)


def voids():
    def of_both_witnesses():
        nodes = answer if isinstance(answer := http("status"), list) else []
        counts = [
            it["metrics"].get("voided_claims_total") for it in nodes if it["name"] in ("east-2", "east-3")
        ]
        return counts and None not in counts and counts

    return sum(until(of_both_witnesses, 60) or unset("the witnesses gave no status"))


def has_landed(n):
    return bob.at(bob.latest()).read_many([f"{n}/2"], missing_ok=True)


for n in range(10):
    before, earlier = bob.latest(), voids()
    ada = spawn(sys.executable, "-c", ADA, c.url(), key, n)
    until(lambda before=before: bob.latest() != before, 120, 0) or unset("her change was not saved")
    ada.kill()
    c.kill("east-1")
    is_voided = until(lambda earlier=earlier: voids() > earlier, 15)
    while_down = bob.latest()
    c.start("east-1")  # Only it serves some of east's files.
    until(lambda: c.is_ready("east-1"), 60) or unset("it did not start")
    if not is_voided and any(it.kind == "pending_change" for it in bob.at(while_down).conflicts(f"{n}/2")):
        verdict(False, "her claim was still pending 15 s after its node died")
    if is_voided and not has_landed(n):
        try:
            landed = bob.land(*(ogv.create(f"{n}/{k}", "bob\n") for k in (0, 1)), message="bob")
        except ogv.Error as error:
            verdict(False, f"{error.code}: {error}")
        # A witness that finds the other slow lands her change anew. It is then no dead claim, but a true rival.
        if not (landed.held and has_landed(n)):
            verdict(not landed.held, "it is not kept waiting")
unset("no claim was voided while its node was down")
