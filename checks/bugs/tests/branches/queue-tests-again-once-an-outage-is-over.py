"""A service that the test needs is down for a moment, so a sound branch fails, and main does too. The service returns.
Nobody changes main, as all its work goes through the queue.

Wrong: the failure says that the branch "is tested again once main passes", but the queue tests main again only if it changes.
Right: the branch is merged.
CONTROL=1 lands an unrelated file once the service is back.
"""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/new", "line\n"), message="Fix")
cli("approve", "fix", who="bob")
with open("said", "w") as said:
    options = "--as", "unit", ALLOW_SIGNALS, "--key", ROOT / "ci.key"
    spawn(OGV, "--json", "queue", *options, "--", "test", "-e", SIGNALS / "up", stdout=said, stderr=said)
until(lambda: "exit status" in get("said"), 60) or unset(get("said"))
put(SIGNALS / "up", "")
CONTROL and ada.land(ogv.create("other", "line\n"), message="Other")
verdict(until(lambda: "src/new" in tree(ada), 40), get("said"))
