"""Bob pushes a branch, runs `git fetch --prune`, amends, and pushes with a lease.
Wrong: that is stale. Right: the branch has the amended commit, and the lease is stale only once another clone has pushed there.
CONTROL=1 does not prune."""

from pushing import *

ada = start({"f": "f\n"})
bob = Clone("bob")
bob("switch", "-qc", "fix"), bob.commit({"new": "first\n"}), bob.push("-u", "fix"), export("--open-branches")
bob("fetch", *(() if CONTROL else ("--prune",)))
bob.commit({"new": "second\n"}, "--amend")
said = bob.run("push", "--force-with-lease")
expect(tree(ada.on("fix"))["new"] == "second\n", said)

twin = Clone("twin", who="bob")
twin.commit({"new": "twin\n"}), twin.push("--force", "HEAD:fix")
bob("fetch", "--prune"), bob.commit({"new": "third\n"}, "--amend")
bob.is_refused("--force-with-lease fix", "stale info")
verdict(tree(ada.on("fix"))["new"] == "twin\n")
