"""With `regional` placement, west is cut off. There, `bot` gets a new key in place of its old one. An admin in the east revokes `bot`.
Wrong: that exits with 0, and the new key works after the heal.
Right: it stops the old key and exits with 75, and its repeat stops the new one. A revocation by key just succeeds."""

from clusterlab import *

confine()
cluster = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
sides = cluster.agent("ann", cluster.url("east-1")), cluster.agent("bob", cluster.url("west-1"))
old = cli("key", "new", "old.key", "--name", "bot", "--agent")["key"]
until_healed(*sides)
cli("cluster", "cut", cluster.dir, "west")
until_apart(*sides)
in_west = "--url", cluster.url("west-1")
cli("key", "revoke", old, *in_west)
new = cli("key", "new", "new.key", "--name", "bot", "--agent", *in_west)["key"]
revoked = lambda: {it["key"] for it in cli("key", "list")["keys"] if it["revoked"]}
first = run("key", "revoke", "bot")[0], revoked()
cli("cluster", "heal", cluster.dir)
until_healed(*sides)
second = run("key", "revoke", "bot")[0], revoked()
verdict(first == (75, {old}) and second == (0, {old, new}), first, second)
