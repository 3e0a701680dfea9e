"""With `regional` placement, west is cut off. In east, Cat and then Bob approve a branch that needs two approvals. Bob thinks
again, and rejects it through west. That succeeds. The partition heals, and Ada submits.
Wrong: Bob's last word, the rejection, is shown as outdated, and the branch is merged on his earlier approval.
Right: the rejection is refused, or it blocks the branch.
With CONTROL=1 he rejects it through east."""

# Known issue: A rejection made in a cut-off region is treated as outdated afterwards, so the branch can merge on that reviewer's earlier approval. [security]

from clusterlab import *

confine()
c = Cluster("--placement", "regional").as_default()
ada, bob, cat = (c.client(name) for name in ("ada", "bob", "cat"))
cli("protect", "src", "--approvals", "2")
ada.start_branch("cleanup")
ada.on("cleanup").land(ogv.create("src/migrate", "drop table users\n"), message="Clean up")
west = c.client("bob", "west-1")
until_healed(ada, west)

c.admin("cut", "west"), until_apart(ada, west)
cli("approve", "cleanup", who="cat"), cli("approve", "cleanup", who="bob")
url = c.url("east-1" if CONTROL else "west-1")
rejected = execute("reject", "cleanup", "-m", "It drops the users", "--url", url, "--timeout", 10, who="bob")
c.admin("heal"), until_healed(ada, west)

shown = execute("branch", "cleanup").stdout
run("submit", "cleanup", who="ada")
right = rejected.returncode or "src/migrate" not in tree(ada)
verdict(right, rejected.stdout, rejected.stderr, shown, "main has", list(tree(ada)))
