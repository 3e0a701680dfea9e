"""Regions are far apart. Bob signs a change for each of two branches in the west. In the east, Ada closes one, and changes
the same line on the other. As soon as each is acknowledged, Bob sends his.
Wrong: his node has not heard of hers, so the closed branch opens again, and her edit is displaced. Right: both are refused."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional", "--round-trips", "600").as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.land(ogv.create("f", "old\n"), message="Start")
ada.start_branch("closed"), ada.start_branch("open"), bob.latest()
signed = {it: bob.on(it).sign(bob.on(it).read("f").write("bob\n"), message="Bob") for it in ("closed", "open")}
late = time.monotonic() + 2.1


def send(name):
    with contextlib.suppress(ogv.Error):
        bob.on(name).send(signed[name])


hers = ada.on("open")
hers.land(ogv.create("g", "g\n"), message="Other")
east = c.http("ada", "east-1")
close = east.answer("drafts", {"message": "Close", "act": {"close": {}}}, branch="closed")
"error" in east.answer("operations", {"operations": east.signed(close["operations"])}) and unset("the close")
send("closed")
time.sleep(max(0, late - time.monotonic()))
hers.land(hers.read("f").write("ada\n"), message="Ada")
send("open")
found = tree(hers)["f"], ada.branch("closed").status
verdict(found == ("ada\n", "closed"), found)
