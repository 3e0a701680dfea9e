"""Ada's `tag v1` is interrupted before it reaches any node, and one of the three dies. She lands a fix, and runs `tag v1` again.
Wrong: that succeeds, and v1 lacks the fix for good. Right: it has the fix, or the command fails. With CONTROL=1 no node dies."""

from wires import *

east, west, north = cluster_up("c", "--nodes", 3)
os.environ["OGV_URL"] = west["url"]
ada, relay = ogv.connect(), Relay()
ada.land(ogv.create("f", "broken\n"), message="Start")
kept = lambda: list(ROOT.glob("home/repeatable/*/unconfirmed/*/*"))
relay.before_request = lambda _: kept() and relay.requests.clear()
first = start("tag", "v1", "--url", relay.url)
until(kept)
first.send_signal(signal.SIGINT), first.wait()
ada.latest() and ada.tags() and unset("the first try arrived")
CONTROL or kill_nodes(north)
ada.land(ada.read("f").write("fixed\n"), message="Fix")
status, said = run("tag", "v1", "--timeout", 10)
text = status or ada.latest() and ada.at("v1").read("f").text
verdict(status or text == "fixed\n", said, f"at v1, f is {text!r}")
