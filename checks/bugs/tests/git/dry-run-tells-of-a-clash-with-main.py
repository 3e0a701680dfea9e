"""`git push --dry-run` to main, and then the real push, of a change that clashes, one in a protected path, and one by a key that
may only work on branches.
Wrong: only the real one is refused. Right: both give the same status. With CONTROL=1 nothing clashes."""

from pushing import *

ada = start({"f": numbers(9), "safe/x": "x\n"})
bob, bot = Clone("bob"), Clone("bot", key=["--branches-only"])
ada.land(ada.read("f").replace("<7>" if CONTROL else "<1>", "ada"), message="Change"), cli("protect", "safe")
for clone, files, lands in (
    (bob, {"f": numbers(9).replace("<1>", "bob")}, CONTROL),
    (bob, {"safe/x": "y\n"}, False),
    (bot, {"g": "bot\n"}, False),
    (bob, {"g": "bob\n"}, True),
):
    clone.start_over(), clone.commit(files)
    dry, real = clone.run("push", "--dry-run", "origin", "HEAD:main"), clone.run("push", "origin", "HEAD:main")
    need((real[0] == 0) == lands, real)
    expect(dry[0] == real[0], dry, real)
verdict(True)
