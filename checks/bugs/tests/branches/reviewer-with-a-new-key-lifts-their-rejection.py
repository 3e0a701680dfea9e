"""Cy rejects a branch. Cy's key is then revoked, and Cy gets a new one under the same name, and approves.
Wrong: the approval is taken, but the submit says "cy has rejected it; ask cy to run `ogv approve`". 0.4.0 merged it.
Right: a rejection blocks "until it changes or the same reviewer approves, even if that reviewer's key ends" (branches.md).
`CONTROL=1` lets Cy keep the key."""

from clusterlab import *

c = Cluster(*ONE).as_default()
cli("protect", "src")
ada = c.client("ada")
ada.start_branch("fix")
ada.on("fix").land(ogv.create("src/a", "a\n"), message="Fix")
c.client("cy").reject("fix", message="Not before Monday")
if not CONTROL:
    cli("key", "revoke", "cy")
    os.remove(ROOT / "cy.key")
c.client("cy").approve("fix")
status, said = run("submit", "fix", who="ada")
verdict(status == 0, said)
