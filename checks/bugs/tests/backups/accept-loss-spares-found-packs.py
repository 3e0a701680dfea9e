"""Input: a regional cluster loses region east. The one copy of its packs is on X, which has started without its disk, so
there is an alarm. X is stopped. `cluster accept-loss --yes` refuses: "X does not answer, and may have the packs; start it".
The admin starts X with its disk, waits until it is `ready`, and runs the command again.
Without the fix: the packs are back, but nodes remember the alarm for 6 s, and the command trusts that. It gives up, for
good, acknowledged work that is on X's disk.
Right: nothing that some holder has is given up."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
repo = c.fill({"a": "old\n"})
time.sleep(1)
for n in range(3):
    repo.land(ogv.create(f"new{n}", "acknowledged\n"), message="work")
west = c.client("reader", "west-2")
before = tree(west)
east, wests = [n for n in c.nodes if n.startswith("east")], [n for n in c.nodes if n.startswith("west")]
time.sleep(1)
status = c.status()
keeper = max(wests, key=lambda n: status[n]["metrics"]["store_bytes"])
c.kill(keeper, *east)
for node in east:
    shutil.rmtree(c.data(node))
    call_disks_new(f"{c.dir}/nodes/{node}")
os.rename(c.data(keeper), ROOT / "disk")
c.start(keeper, *east)
if not until(
    lambda: any("no holder" in alarm for node in c.status().values() for alarm in node["alarms"]), 30
):
    unset("no alarm about missing packs")
c.kill(keeper)
shutil.rmtree(c.data(keeper))
os.rename(ROOT / "disk", c.data(keeper))
print("first run: ", c.admin("accept-loss", "--yes"))
c.start(keeper)
if not until(lambda: c.status().get(keeper, {}).get("health") in ("ready", "recovering"), 30):
    unset(f"{keeper} did not come back")
print("second run:", c.admin("accept-loss", "--yes"))
time.sleep(8)
c.admin("down")
c.up()
status, files = run("ls", "--url", c.url("west-2"), "--timeout", "10")
after = sorted(file["path"] for file in files["files"]) if status == 0 else files
verdict(after == sorted(before), f"files before {sorted(before)}, after {after}")
