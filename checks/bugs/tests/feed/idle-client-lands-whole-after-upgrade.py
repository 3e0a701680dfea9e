# Needs version 0.1.
# Input: an upgrade in the documented order. A 0.2 Python client connects and reads two files (step 3), `cluster upgrade` ends (step 4), and Bob changes one of them. 3 s later the client lands its change to both.
# Without the fix: it still believes in level 0, so it signs format 1 with no claim. One file is applied and one is held. With `--old-clients false` it gets the final error "upgrade the client" instead.
# Right: once the upgrade is over, a 0.2 client's change lands whole or is held whole.
from oplab import *

c = Cluster(*ONE, binary=OLD)
c.fill({"a": "old\n", "b": "old\n"}, binary=OLD)
c.upgrade_nodes()
if CONTROL:
    cli("cluster", "upgrade", c.dir)
ada, bob = c.client("ada"), c.client("bob")
edits = [ada.read(path).write("ada\n") for path in "ab"]
cli("cluster", "upgrade", c.dir)
bob.land(bob.read("a").write("bob\n"), message="bob")
time.sleep(3)
landed = ada.land(*edits, message="both files")
verdict(
    c.cat("b") == "old\n",
    f"fates {[(file.path, file.fate) for file in landed.files]}; the tree is {c.tree()}",
)
