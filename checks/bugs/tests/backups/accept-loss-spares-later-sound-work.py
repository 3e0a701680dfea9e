"""Input: regional placement. West's copy of east's packs is down for a moment, east lands one file, and east is then destroyed.
West goes on working: it lands ten new files of its own, each acknowledged by a majority of sound disks. East is replaced,
there is an alarm, and the admin accepts the loss that `accept-loss` lists: one pack.
Without the fix: west's ten files go too, although they are on disk and none of their parents is lost. The listing does not say so, and
the backup that the docs suggest (`bundle export --at`) cannot save them.
Right: only what needs the lost operation goes."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
east_client = c.fill({"a": "old\n"})
wendy, status = c.client("wendy", "west-2"), c.status()
east, west = ([n for n in c.nodes if n.startswith(region)] for region in ("east", "west"))
keeper = max(west, key=lambda n: status[n]["metrics"]["store_bytes"])
time.sleep(1)
c.kill(keeper)
time.sleep(1)
east_client.land(ogv.create("east's last", "x\n"), message="lost with its region")
time.sleep(1)
c.kill(*east)
c.start(keeper)
for n in range(10):
    wendy.land(ogv.create(f"west{n}", "x\n"), message="acknowledged in west")
    time.sleep(0.2)
for node in east:
    shutil.rmtree(c.data(node))
c.start(*east)
call_disks_new(*(f"{c.dir}/nodes/{node}" for node in east))
if not until(lambda: c.admin("accept-loss")[1].get("lost"), 30):
    verdict(True, "nothing was lost")
print("listed:", c.admin("accept-loss")[1])
status, digest = run("digest", "--url", c.url("west-2"), "--timeout", "8")
print(
    "backup:",
    digest
    if status
    else run(
        "bundle", "export", f"{ROOT}/b", "--at", digest["token"], "--url", c.url("west-2"), "--timeout", "8"
    ),
)
c.admin("accept-loss", "--yes")
time.sleep(3)
c.admin("down")
c.up()
left = [file["path"] for file in cli("ls", "--url", c.url())["files"]]
verdict(sum(path.startswith("west") for path in left) == 10, f"files left: {left}")
