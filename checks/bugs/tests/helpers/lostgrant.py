"""One node that loses the pack in which it saved its own grant, as it does at its first `Hold` or attempt."""

from rescue import *


def race(path):
    ada, bob = who("ada"), who("bob")
    stale = bob.sign(bob.read(path).write("bob, stale\n"), message="stale")
    time.sleep(1.1)
    ada.land(ada.read(path).write("ada, landed\n"), message="first")
    bob.send(stale).held or unset("it was not held")


def start(paths):
    """Makes those files, with `f` among them. Gives the log that has the grant, or with CONTROL=1 a later one."""
    serve("ada", "bob")
    os.mkdir(ROOT / "base")
    for path in paths:
        (ROOT / "base" / path).write_text("old\n")
    cli("import", ROOT / "base")  # No node signs anything for that.
    CONTROL and race("f")
    return log_of(lambda: (land_unrelated(), CONTROL or race("f")))


def lose(log):
    """Damages the log, and runs `accept-loss --yes` twice."""
    damage(log)
    for _ in range(2):
        status, answer = server.admin("accept-loss", "--yes")
        say(status, answer)
    status and unset("it did not finish")
