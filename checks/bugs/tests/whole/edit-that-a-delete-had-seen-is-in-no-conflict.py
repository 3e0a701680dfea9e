"""Input: regional placement. Ada writes a line. In a partition, Bob replaces it and another line, and deletes the file. Cy edits that other line, and wins it at the heal.
Wrong: Ada's edit, which Bob had seen, is in a conflict with his delete. Right: only Cy's is. With CONTROL=1, Cy edits a third line.
"""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"f": numbers(9)})
ada, cy, bob = c.client("ada"), c.client("cy", "west-1"), c.client("bob")
ada.land(ada.read("f").replace("<2>", "ada"), message="ada")
for reader in (bob, cy):
    until(lambda it=reader: "ada" in tree(it).get("f", ""), 30) or unset("her line has not arrived")
c.admin("cut", "west")
until_apart(cy, bob)
cy.land(cy.read("f").replace("<5>" if CONTROL else "<7>", "cy"), message="cy")
# The deeper edit wins at the heal, and each second adds one.
for _ in range(2):
    time.sleep(1.1)
    cy.land(cy.read("f").replace("cy", "cy!"), message="cy")
bob.land(bob.read("f").write(numbers(9).replace("<2>", "bob").replace("<7>", "bob")), message="bob")
bob.land(bob.read("f").delete(), message="delete")
c.admin("heal")
until_healed(cy, bob)
unseen = until(lambda: dict(listed(cy)).get("deleted_and_edited"), 30) or unset(listed(cy))
verdict(unseen == ["cy"], listed(cy))
