"""Input: regional placement. Just after a partition, a program posts a change to two files in west, whose node cannot pass it on, and crashes.
The program posts it again in east, where it lands. West's node starts again, and the cut heals.
Without the fix: west has saved and voided a copy of the claim, which takes the change out of the tree.
Right: what has landed with no rival stays."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill(dict.fromkeys("ab", "old\n"))
c.admin("upgrade")
cy, wes = c.client("cy"), c.client("wes", "west-1")
west, east = Http(c, "bot", "west-1"), Http(c, "bot", "east-1")
posted = west.draft(dict.fromkeys("ab", "bot\n"))
cy.latest()
c.admin("cut", "west")
west("operations", posted, wait=2)
c.kill("west-1"), c.start("west-1")
until(lambda: "error" not in east("operations", posted), 60) or unset("east took no write")
landed = tree(cy)
until(lambda: "error" not in west("latest"), 60) or unset("west did not start")
until(lambda: ("pending_change", ["bot"]) not in listed(wes), 30)
c.admin("heal")
until_healed(cy)
verdict(
    tree(cy) == landed == dict.fromkeys("ab", "bot\n") and not listed(cy),
    f"it was {landed}, and is {tree(cy)}; conflicts {listed(cy)}",
)
