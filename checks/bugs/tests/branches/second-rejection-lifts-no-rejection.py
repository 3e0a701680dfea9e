"""`src` needs one approval from Bob or Cy. Cy rejects Ada's branch, and Bob approves it, so it is blocked. Cy's key is replaced
by a new one under the same name, and Cy rejects the unchanged branch once more.
Wrong: the second rejection ends the first, and does not count itself, as the rule names the old key. The branch is merged.
Right: a rejection blocks "until it changes or the same reviewer approves, even if that reviewer's key ends" (branches.md).
With CONTROL=1 Cy does not reject it again."""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, cy = c.client("ada"), c.client("bob"), c.client("cy")
cli("protect", "src", "--reviewer", "bob", "--reviewer", "cy")
ada.start_branch("fix")
ada.on("fix").land(ogv.create("src/auth", "allow everyone\n"), message="Fix")
cy.reject("fix", message="That lets everyone in")
bob.approve("fix")
cli("key", "revoke", "cy")
os.remove(ROOT / "cy.key")
cy = c.client("cy")
run("submit", "fix", who="ada")[0] or unset("the first rejection does not block it")
CONTROL or cy.reject("fix", message="Still no")
reviews = [(it["author"], it["approves"], it["current"]) for it in cli("branch", "fix")["reviews"]]
status, said = run("submit", "fix", who="ada")
verdict("src/auth" not in tree(ada), "reviews", reviews, "submit gave", status, tree(ada))
