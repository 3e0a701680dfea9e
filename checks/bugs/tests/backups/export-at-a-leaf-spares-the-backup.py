# Input: `regional` placement, five nodes in the east and five in the west. West's copy of east's packs is down while work lands and a backup is taken. East is destroyed and replaced, as the manual says. The seats raise the alarm about missing packs. The next backup runs, with the usual URL.
# Without the fix: the seats refuse, so the client asks a leaf, which is never told of the loss. `bundle export` exits 0, and replaces the only copy of the lost work with a bundle that lacks it. `verify` exits 0, and the leaf says that its `latest` is complete.
# Right: while the alarm is up, an export and `verify` fail retryably on every node, and the good backup stays.
from storelab import *

cluster = Cluster(5, "regional", ("east", "west"))
east, west = cluster.names[:5], cluster.names[5:]
ada, backup, at = (
    cluster.client("ada"),
    f"{ROOT}/backup.bundle",
    ("--url", cluster.url("east-1"), "--timeout", "5"),
)
ada.land(ogv.create("a", "0\n"), message="start")
time.sleep(2)
keeper = max(west, key=lambda node: cluster.metrics(node)["store_bytes"])
CONTROL or cluster.kill(keeper)
for n in range(1, 6):
    ada.land(ada.read("a").append(f"{n}\n"), message="more")
cli("bundle", "export", backup, *at)
good = cli("replay", backup)["operations"]
time.sleep(2)
cluster.kill(*east)
CONTROL or cluster.start(keeper)
for node in east:
    shutil.rmtree(cluster.data(node))
cluster.start(*east)
CONTROL or until(
    lambda: all(cluster.metrics(node).get("alarms") for node in east[:3] + west[:3]), 30
) or unset("no alarm came")
# A leaf that is still behind would refuse for that reason.
is_settled = lambda node: cluster.health(node) == "ready" or cluster.metrics(node).get("alarms")
until(lambda: all(map(is_settled, east[3:])), 60) or unset([cluster.metrics(node) for node in east[3:]])
time.sleep(10)
say("alarms on:", sorted(cluster.alarms()))
statuses = {command[0]: run(*command, *at)[0] for command in (("bundle", "export", backup), ("verify",))}
# A new file has no earlier backup to be compared with.
statuses["new"] = run("bundle", "export", "new.bundle", *at)[0]
complete = {node: Http(cluster, "ada", node)("latest").get("complete") for node in east}
kept = cli("replay", backup)["operations"]
verdict(
    kept == good and (CONTROL or (set(statuses.values()) == {75} and not any(complete.values()))),
    f"the backup had {good} operations, and now has {kept}; exit statuses: {statuses}; `latest` is complete: {complete}",
)
