"""A test checks only the packages that have changed. Main's `pkg/pay` fails for a cause outside the tree. With two jobs, a branch in
`pkg/cart` is ahead of a sound one in `pkg/pay`. Then the cause goes away, and the queue runs again.
Right: the second branch is merged in the end. `CONTROL=1` has one job."""

from single import *

serve()
fill({"pkg/cart/code": "a\n", "pkg/pay/code": "a\n"})
ada, bob, ci = ogv.connect(key=key("ada")), key("bob"), key("ci", "--agent")
cli("protect", "pkg", "--test", "unit", "--tester", "ci")
for name in "cart", "pay":
    ada.start_branch(name), ada.on(name).land(ogv.create(f"pkg/{name}/new", "b\n"), message=name)
    cli("--key", bob, "approve", name), time.sleep(1.1)
put(SIGNALS / "outage", "")
TEST = f'if [ -z "$OGV_CHANGED" ] || grep -qz ^pkg/pay/ "$OGV_CHANGED"; then [ ! -e {SIGNALS}/outage ]; fi'
options = "--key", ci, "queue", "--test", f"unit={TEST}", "--jobs", 1 if CONTROL else 2, ALLOW_SIGNALS
first = cli(*options, "--once")
[it["name"] for it in first["merged"]] == ["cart"] or unset(first)
(SIGNALS / "outage").unlink()
start([OGV, *options], stdout=subprocess.DEVNULL)
verdict(until(lambda: not cli("branch")["branches"], 30, 0.3), first["failed"])
