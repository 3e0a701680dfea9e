"""One node that loses the pack in which it saved its own grant, as it does at its first `Hold`."""

from storelab import *

server = Served()


def who(name):
    return ogv.connect(server.url, key=f"{ROOT}/{name}.key")


def race(path):
    ada, bob = who("ada"), who("bob")
    stale = bob.sign(bob.read(path).write("bob, stale\n"), message="stale")
    time.sleep(1.1)
    ada.land(ada.read(path).write("ada, landed\n"), message="first")
    bob.send(stale).held or unset("it was not held")


def start(paths):
    """Makes those files, with `f` among them. Gives the log that has the grant, or with CONTROL=1 a later one."""
    logs = lambda: set(glob.glob(f"{server.dir}/**/packs/*.log", recursive=True))
    server.start()
    for name in ("ada", "bob"):
        until(lambda: not run("key", "new", f"{ROOT}/{name}.key", "--name", name, "--url", server.url)[0], 10)
    for path in paths:
        who("ada").land(ogv.create(path, "old\n"), message="add")
    CONTROL and race("f")
    server.kill()
    before = logs()
    server.start()
    who("ada").land(ogv.create("x", os.urandom(1000).hex()), message="to be damaged")
    CONTROL or race("f")
    server.kill()
    (log,) = logs() - before
    server.start()
    return log


def lose(log):
    """Damages the log, and runs `accept-loss --yes` twice."""
    time.sleep(11)  # The view commits.
    server.kill()
    flip(log, 500)
    server.start()
    until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")
    for _ in range(2):
        status, answer = server.admin("accept-loss", "--yes")
        say(status, answer)
    status and unset("it did not finish")
