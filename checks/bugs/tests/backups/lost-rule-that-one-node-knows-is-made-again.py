"""Three seats and a leaf. The admin protects `pay`. The seats are then put back from snapshots that are older than that.
The leaf runs on: it has the rule, and raises the alarm. The admin runs `cluster accept-loss DIR --yes`.
Wrong: the command asks one node for the rules, which is a seat, and makes none again. Ada then lands in `pay` unreviewed.
Right: "A lost rule for a protected path is made again, if the nodes still knew it when that run of the command began."
CONTROL=1 has the command ask the leaf, by its URL."""

from storelab import *

c = Cluster(each=(1, 2, 1))
seats, leaf = ("east-1", "west-1", "north-1"), "west-2"
c.client("ada").land(ogv.create("pay/f", "old\n"), message="start")
c.kill(*seats)
for seat in seats:
    shutil.copytree(c.data(seat), ROOT / seat)
c.start(*seats)
c.wait_ready(seconds=90) or unset("the seats did not start")

rules = lambda node: (cli("protect", "--url", c.url(node), check=False) or {}).get("rules")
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

where = ("--url", c.url(leaf)) if CONTROL else (c.dir,)
accepted = cli("cluster", "accept-loss", *where, "--yes", "--timeout", "60")
cli("clone", c.url(), "work", "--timeout", "60", who="ada")
put("work/pay/f", "unreviewed\n")
status, answer = run("land", "-m", "Unreviewed", "--timeout", "60", cwd=ROOT / "work")
status == 0 or answer["error"]["code"] == "forbidden" or unset(answer)
verdict(status != 0, f"made again: {accepted.get('protected_again')}, and the unreviewed land exits with {status}")
