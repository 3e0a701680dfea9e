"""A bot keeps Bob's held change in `docs`, and edits `src/f`. `src` is protected between two steps of `ogv undo --author bot`.
Wrong: the undo is refused, yet opens a conflict with a copy of Bob's change. Right: a refused undo leaves no conflict.
`CONTROL=1` makes the rule first."""

# Known issue: If someone protects a path while you undo a decision, the undo can be refused and still open a conflict. Drop its held edit. [wrong answer]

from desk import create, tree
from wires import *

admin = up()
bob, bot = agent(admin, "bob"), agent(admin, "bot")
create(admin, dict.fromkeys(("docs/a", "docs/b", "src/f"), "old\n"))
bob.latest()
change = bob.sign(bob.read("docs/a").write("bob\n"), bob.read("docs/b").append("bob\n"), message="Edit")
admin.land(admin.read("docs/a").write("admin\n"), message="Edit")
bob.send(change).held or unset("Bob's change is not held")
bot.latest(), bot.decide(bot.conflicts()[0], keep="bob")
bot.latest(), bot.land(bot.read("src/f").write("bot\n"), message="Edit")
admin.latest() and admin.conflicts() and unset("a conflict is open already")

relay, protect = Relay(), lambda: cli("protect", "src")
protect() if CONTROL else relay.between_steps(admin, protect)
status, said = run("undo", "--author", "bot", "--url", relay.url, "--timeout", "60")
now = tree(admin)
verdict(not status or not admin.conflicts(), said, now, list(admin.conflicts()))
