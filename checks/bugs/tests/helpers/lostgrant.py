"""One node that loses the pack in which it saved its own grant, as it does at its first `Hold`."""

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
    for path in paths:
        who("ada").land(ogv.create(path, "old\n"), message="add")
    CONTROL and race("f")
    return log_of(lambda: (land_unrelated(), CONTROL or race("f")))


def lose(log):
    """Damages the log, and runs `accept-loss --yes` twice."""
    damage(log)
    for _ in range(2):
        status, answer = server.admin("accept-loss", "--yes")
        say(status, answer)
    status and unset("it did not finish")
