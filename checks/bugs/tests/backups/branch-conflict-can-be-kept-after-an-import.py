"""Work on a branch that came by `bundle import` can be kept in a conflict, as in the cluster that it came from.

A copy is restored from a first backup. In the original, Bob then changes a line on the branch `work`, and a second backup is
imported into the copy. There Ada changes the same line on main, so the branch has a conflict, and Bob keeps his side.

Wrong: the conflict is listed with the kind `name`, as "1 edit waits, with no rival in the tree", with no lines, and with the
hint to keep it. `decide --keep` and `--all` are refused for good, `sync --merge` says "Already up to date", and `pick` of his
work is refused too. The same goes for all work on branches that `accept-loss` saves again.
Right: the conflict names Ada's edit too, and the keep gives the branch Bob's line.
CONTROL=1 restores the second backup instead of importing it.
"""

# Known issue: When branch work brought in by `bundle import` or saved again by `accept-loss` conflicts with main, the branch's side cannot be kept. [wrong answer]

from rescue import *

serve("ada", "bob")
who("ada").land(ogv.create("f", numbers(5)), message="start")
cli("bundle", "export", "1.bundle")
bob = who("bob")
bob.start_branch("work", message="work")
edit = bob.on("work").land(bob.on("work").read("f").replace("<2>", "bob"), message="his").op
cli("bundle", "export", "2.bundle")
use_restored("2.bundle" if CONTROL else "1.bundle")
CONTROL or cli("bundle", "import", "2.bundle")

ada = who("ada")
ada.land(ada.read("f").replace("<2>", "ada"), message="hers").held and unset("it was held")
(conflict,) = cli("conflicts", "--branch", "work")["conflicts"] or unset("no conflict")
authors = sorted(it["author"] for it in conflict["contenders"])
kept = run("decide", conflict["id"], "--keep", edit, "--branch", "work", who="bob")
text = cli("cat", "f", "--branch", "work")["text"]
verdict(
    authors == ["ada", "bob"] and text == numbers(5).replace("<2>", "bob"),
    f"a conflict of kind {conflict['kind']} between {authors}; the keep gives {kept}; the file is {text.split()}",
)
