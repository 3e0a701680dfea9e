"""A watcher that goes on from its token is told that its edit was out of the tree and came back, however busy the file has been since.
Steps: a stalled edit displaces Ada's for a moment, and then gives way. The nodes are restarted. Cy adds 600 lines to the file, one by one.
Ada runs `watch --mine --after` with the token of her land.
Right: she gets `held` and `decided`, as the same command gave before. CONTROL=1: Cy adds 100 lines."""

from storelab import *

c, rest = Cluster(proxied=True), "1\n2\n3\n4\n5\n"
ada, cy, bot = c.client("ada"), c.client("cy"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n" + rest), message="Start")
change = ada.sign(ada.read("f").write("ada\n" + rest), message="Edit")
time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
post = {"operations": bot.draft(change=[{"path": "f", "at": ada.latest(), "text": "bot\n" + rest}])}
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
"error" in bot("operations", post) or unset("west took a write")
landed = ada.send(change)
time.sleep(3)  # Well past the two seconds in which edits may race.
c.wires.blocked.clear()
until(lambda: ada.latest() and ada.conflicts() and ada.read("f").text.startswith("ada\n"), 30) or unset("no hold")


def has_both():
    done = execute("--json", "watch", "--mine", "--after", landed.token, "--timeout", "4", "--url", c.url(), who="ada")
    heard = [it["happened"] for line in done.stdout.splitlines() for it in json.loads(line)["notices"]]
    print(heard)
    return {"held", "decided"} <= set(heard)


until(has_both, 20) or unset("her edit was not displaced")
c.kill(*c.names), c.start(*c.names), c.wait_ready() or unset("no restart")
cy.latest()
for n in range(100 if CONTROL else 600):
    cy.land(cy.read("f").append(f"{n}\n"), message="Add")
verdict(until(has_both, 10), "the notices are above")
