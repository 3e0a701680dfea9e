"""West has the next release. The admin protects `pay`, and the seats are put back from older snapshots. West's leaf runs on, and has
the rule. The admin runs `cluster accept-loss --yes`.
Wrong: no rule is made again or named, and Ada lands in `pay`. Right: her land is refused, or the command fails.
CONTROL=1 keeps west on this release."""

from storelab import *

c = Cluster(each=(1, 2, 1))
seats, leaf = ("east-1", "west-1", "north-1"), "west-2"
c.client("ada").land(ogv.create("pay/f", "old\n"), message="Start")
c.kill(*c.names)
for seat in seats:
    shutil.copytree(c.data(seat), ROOT / seat)
c.env = {} if CONTROL else {node: {"OGV_TEST_NEXT_RELEASE": "1"} for node in ("west-1", leaf)}
c.start(*c.names)
c.wait_ready(seconds=90) or unset("the nodes did not start")

rules = lambda node: (cli("protect", "--url", c.url(node), check=False, env=c.env.get(node)) or {}).get("rules")
cli("protect", "pay", "--url", c.url())
until(lambda: rules(leaf), 60) or unset("the leaf lacks the rule")
c.kill(*seats)
for seat in seats:
    shutil.rmtree(c.data(seat))
    os.rename(ROOT / seat, c.data(seat))
c.start(*seats)
until(lambda: c.admin("accept-loss")[1].get("lost"), 90) or unset("no loss was listed")
until(lambda: all(c.health(seat) in ("recovering", "ready") for seat in seats), 90) or unset("the seats do not serve")
until(lambda: rules("east-1") == [] and rules(leaf), 60) or unset("the leaf is not alone in knowing the rule")

status, accepted = c.admin("accept-loss", "--yes", "--timeout", "60")
status and verdict(not CONTROL, "it was refused:", accepted)
cli("clone", c.url(), "work", "--timeout", "60", who="ada")
put("work/pay/f", "unreviewed\n")
status, answer = run("land", "-m", "Unreviewed", "--timeout", "60", cwd=ROOT / "work")
status == 0 or answer["error"]["code"] == "forbidden" or unset(answer)
verdict(status != 0, f"made again: {accepted.get('protected_again')}, and the unreviewed land exits with {status}")
