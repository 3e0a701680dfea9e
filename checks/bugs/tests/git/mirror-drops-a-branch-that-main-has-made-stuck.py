# Known issue: If a change on main gives an exported branch a conflict, the mirror goes on offering that branch. Check `ogv branch NAME`. [broken promise]
"""Broken promise: the mirror goes on offering a branch that has a conflict, and does not list it under `not_exported`.

Promise (docs/git.md, "Exporting branches"): "A branch is not exported while it has a conflict ...: its reference goes".

Steps: Bob pushes to a branch, which is exported. Ada changes the same line on main, and exports again. That is the usual way in
which a branch gets a conflict. CONTROL=1 exports the branch only after Ada's change.

Cause: `Branches::list` (git/src/export/others.rs) looks at a branch again only if its state has changed, and a move of main does not
change that."""

from pushing import *

ada = start({"a": "1\n"})
bob = Clone("bob")
bob.commit({"a": "Bob\n"}), bob.push("HEAD:fix")
CONTROL or export("--open-branches")
ada.land(ada.read("a").write("Ada\n"), message="Ada's")
need([it["kind"] for it in cli("branch", "fix")["needs"]] == ["conflict"], "the branch has no conflict")
said, reference = export("--open-branches"), git(MIRROR, "for-each-ref", "refs/branches/fix")
verdict(not reference and said["not_exported"], "reference:", reference, "| not_exported:", said["not_exported"])
