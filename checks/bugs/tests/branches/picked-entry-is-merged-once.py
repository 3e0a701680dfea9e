"""Bob's branch has a fix with its entry in a changelog, which is a list. Ada picks that work onto a branch `hotfix`, and submits that. Later Bob's branch is submitted,
after its conflict in the fixed file is dropped, as main has that already.
Wrong: main has Bob's one entry twice, both under the same operation, and no conflict ever named the changelog. Right: it is there once.
`CONTROL=1` leaves out the rule that makes the changelog a list."""

# Known issue: A list entry picked onto another branch appears twice on main once both branches are merged. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({".ogvrules": "# none\n" if CONTROL else "CHANGELOG.md=all\n", "CHANGELOG.md": "- Old\n", "code": numbers(9)})
ada, bob = c.client("ada"), c.client("bob")
bob.start_branch("feature")
work = bob.on("feature")
fix = work.land(work.read("code").splice(4, 5, "fixed\n"), work.read("CHANGELOG.md").append("- Fix\n"), message="Fix")
work.land(ogv.create("feature", "feature\n"), message="The feature")

ada.start_branch("hotfix")
ada.on("hotfix").pick(fix.op)
ada.submit("hotfix")
tree(ada)["CHANGELOG.md"] == "- Old\n- Fix\n" or unset(tree(ada))

bob.latest()
conflicts = work.conflicts()
for conflict in conflicts:
    work.decide(conflict, drop=True)
bob.submit("feature")
lines = [(it.text, it.author, it.op[:8]) for it in bob.blame("CHANGELOG.md")]
verdict([it[0] for it in lines] == ["- Old\n", "- Fix\n"], lines, "conflicts were in", [it.path for it in conflicts])
