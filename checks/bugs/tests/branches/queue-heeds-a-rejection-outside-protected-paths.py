"""No path is protected. Ada approves Bob's branch, which puts it in the queue. While it is tested, she rejects it.
Wrong: the queue merges it, with no approval and one rejection. Right: it stays open, as it does if she rejects it a moment sooner.
`CONTROL=1` protects the path."""

# Known issue: If no path is protected, the queue merges a branch that was rejected while its test ran. [wrong answer]

from desk import *


def while_tested(act, *paths):
    """Runs a queue to its end. Its first test waits until `act` is done."""
    wait = f"touch {ROOT}/began; until [ -e {ROOT}/go ]; do sleep 0.05; done"
    options = ["--as", "unit", "--once", "--time-limit", 60, "--", "sh", "-c", wait]
    queue = spawn(OGV, "--key", ROOT / "ci.key", "queue", *paths, *options, stdout=subprocess.PIPE, text=True)
    need(until((ROOT / "began").exists, 60), "no test began")
    act()
    put("go", "")
    return queue.communicate(timeout=90)[0]


ada = up()
create(ada, {"prices.csv": "tea,3\n"})
bob, _ = ogv.connect(key=new_key("bob")), new_key("ci", "--agent")
CONTROL and cli("protect", "prices.csv")
bob.start_branch("sale")
his = bob.on("sale")
his.land(his.read("prices.csv").replace("3", "0"), message="Cut the price")
cli("approve", "sale")
said = while_tested(lambda: cli("reject", "sale", "-m", "Stop, that makes it free"))
verdict(tree(ada)["prices.csv"] == "tea,3\n", said, tree(ada))
