"""An agent whose operations have the label `run=7` lands a file of its own, and submits Bob's branch, of which it wrote nothing. Ada runs `undo --label run=7`.
Wrong: Bob's work is taken out of main too. `undo --author` of that agent spares it.
Right: "Submitting a branch does not make it yours", for an author or a label. `CONTROL=1` undoes by author."""

# Known issue: `undo --label` also takes back someone else's branch that the labelled agent only submitted. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "old\n"})
bob, bot = c.client("bob"), c.agent("bot", labels={"run": "7"})
bob.start_branch("b")
bob.on("b").land(bob.on("b").read("f").append("bob\n"), message="Bob's work")
bot.land(ogv.create("junk", "junk\n"), message="The agent's work")
bot.submit("b")
tree(bob) == {"f": "old\nbob\n", "junk": "junk\n"} or unset(tree(bob))

cli("undo", *(["--author", "bot"] if CONTROL else ["--label", "run=7"]))
verdict(tree(bob) == {"f": "old\nbob\n"}, tree(bob))
