"""Input: regional placement, during a cut. Bob (west) changes `x` and `y`. Ada (east) changes `x` and `a`. Cy (east) then
changes Ada's line in `a`, and `c`. After the heal Ada's change has lost `x`, and a node voids it.
Without the fix: Cy's edit of `a` is held while his edit of `c` stays, and no conflict in the list names him: his line is shown as Ada's.
Right: Cy's change is whole or held whole, and a held edit of his is named in an open conflict."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in "xyac"})
ada, cy, bob = c.client("ada"), c.client("cy"), c.client("bob", "west-1")
ada.latest(), cy.latest()
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(*(bob.read(path).write("bob\n") for path in "xy"), message="bob")
cy.observe(ada.land(*(ada.read(path).write("ada\n") for path in "xa"), message="ada").token)
landed = cy.land(*(cy.read(path).write("cy\n") for path in "ac"), message="cy")
if landed.held:
    unset("Cy's change was held during the cut")
c.admin("heal")
until_healed(cy, bob)
time.sleep(10)
now, conflicts = tree(cy), listed(cy)
print(subprocess.run([OGV, "conflicts", "--url", c.url()], capture_output=True, text=True).stdout)
whole = (now["a"] == "cy\n") == (now["c"] == "cy\n")
named = now["a"] == "cy\n" or any("cy" in authors for _, authors in conflicts)
verdict(whole and named, f"whole: {whole}, named: {named}; {now}, conflicts {conflicts}")
