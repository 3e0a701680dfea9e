"""The west is cut off. In the east, a branch in a protected path gains work and is approved. Bob then runs `ogv reject` in
the west, which waits, and the cut heals.
Wrong: it says "Rejected" with no warning, but names an old state, so the branch is merged. Right: that is blocked, or his command fails.
`CONTROL=1` heals the cut first."""

from clusterlab import *

confine()
c = Cluster(*PATIENT).as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
cli("protect", "src")
ada.start_branch("b"), ada.on("b").land(ogv.create("src/f", "f\n"), message="Add")
until_healed(bob), bob.ls()
cli("cluster", "cut", c.dir, "west")
until_apart(bob)
ada.on("b").land(ogv.create("src/g", "g\n"), message="Add more"), cli("approve", "b")
heal = lambda: (cli("cluster", "heal", c.dir), until_healed(ada, bob))
CONTROL and heal()
options = "-m", "No", "--url", c.url("west-1"), "--key", c.known_key("bob"), *PATIENT
his = spawn(OGV, "reject", "b", *options, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
until(lambda: his.poll() is not None, 4)  # It waits for a majority.
heal()
said = his.communicate()[0]
merged = run("submit", "b")[0] == 0
verdict(not merged or his.returncode != 0, f"{said!r}, and merged: {merged}")
