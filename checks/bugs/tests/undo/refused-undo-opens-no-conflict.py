"""A bot keeps Bob's held change in `docs`, and edits `src/f`. Then `src` is protected. The admin runs `ogv undo --author bot` twice.
Wrong: each run is refused for `src/f` and undoes nothing, yet opens one more conflict, which holds a copy of Bob's change while
that is still in the tree. Right: a refused undo leaves no conflict.
With CONTROL=1 the bot has decided nothing, as Ada keeps Bob's change."""

# Known issue: An `undo --author` refused for a protected path still opens a conflict each time if that author had kept a held change. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, bot = (c.client(name) for name in ("ada", "bob", "bot"))
ada.land(*(ogv.create(path, "old\n") for path in ("docs/a", "docs/b", "src/f")), message="Start")
bob.latest()
change = bob.sign(bob.read("docs/a").write("bob\n"), bob.read("docs/b").append("bob\n"), message="Edit")
ada.land(ada.read("docs/a").write("ada\n"), message="Edit")
bob.send(change).held or unset("Bob's change is not held")
decider = ada if CONTROL else bot
decider.latest(), decider.decide(decider.conflicts()[0], keep="bob")
bot.latest(), bot.land(bot.read("src/f").write("bot\n"), message="Edit")
cli("protect", "src")
listed(ada) and unset("a conflict is open already")

statuses = [run("undo", "--author", "bot")[0] for _ in range(2)]
verdict(0 in statuses or not listed(ada), "the undos exit with", statuses, tree(ada), "conflicts:", listed(ada))
