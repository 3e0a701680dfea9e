"""Input: regional placement, during a cut. A client in east is killed between its claim and its Publish. Ten seconds later
Bob, also in east, lands a change to the same two files.
Without the fix: a node voids a claim only after hearing from every group, so nothing ends the dead claim. Bob's change, and each later
one on those lines, fails as not confirmed for as long as the cut lasts.
Right: a node voids the claim "after about two seconds", and in a cut a change "lands whole on each side"."""

from clusterlab import *

CLIENT = """
import ogv, sys
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
edits = [repo.read(path).write("ada\\n") for path in "ab"]
print("read", flush=True), input()
repo.land(*edits, message="ada")
"""
confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in "ab"})
cli("cluster", "upgrade", c.dir)
bob = c.client("bob", timeout=12)
client = c.program(CLIENT, "ada")
c.admin("cut", "west")
print(file=client.stdin, flush=True)
time.sleep(1)  # Its look waits 5 s for the other region.
client.kill()
time.sleep(10)
try:
    landed = bob.land(*(bob.read(path).write("bob\n") for path in "ab"), message="bob")
    verdict(not landed.held, f"held: {landed.held}, conflicts {listed(bob)}")
except ogv.Error as error:
    verdict(False, f"{error.code}: {error}")
