# Runs alone: it measures a load.
"""Six nodes in three regions, at half of the rate that they hold, go through the manual's steps of an upgrade, and one step back.

Right: nothing that was acknowledged is lost, no call fails, no answer is wrong, no landing waits over 5 s, and `cluster status`
names each next step. Once no region has its release, a client is told so at once.
One build plays both releases, unless NEXT names the `ogv` of a later one. OGV and PYTHON are then those of the earlier.
"""

from clusterlab import *

OLD = {}
NEW = {"binary": os.environ["NEXT"]} if "NEXT" in os.environ else {"env": {"OGV_TEST_NEXT_RELEASE": "1"}}
LOAD, SECONDS = ("bench", "--files", "1000"), 6
# The search allows the slowest landings 100 ms more than the usual one, which far regions miss at any rate.
near = Cluster("--nodes", "6", name="near")
held = cli(*LOAD, "--url", ",".join(near.urls().values()), timeout=300)["load"]["rate"]
rate = max(200, held // 2)  # On a crowded machine the search ends far too low.
near.admin("down")
c = Cluster("--nodes", "6", "--round-trips", "60,100,150")
urls, nodes, longest = c.urls(), dict.fromkeys(c.urls(), OLD), 0
everywhere = ",".join(urls.values())
cli(*LOAD, "--url", everywhere, "--setup-only")
left_behind = c.client("old")


def status():
    return cli("cluster", "status", c.dir, check=False, **nodes["east"]) or {}


def is_ready():
    return {node["health"] for node in status().get("nodes", [])} == {"ready"}


def restart(region, release):
    c.kill(*(name for name, node in c.nodes.items() if node["region"] == region))
    nodes[region] = release
    time.sleep(1)
    c.up(**release)


def under_load(step, new_clients, then):
    """Takes a step while each region's clients work, and until all nodes are ready. Their URL is of their own region."""
    global longest
    while step or not is_ready():
        start = int(time.time()) + 3
        options = "--rate", rate, "--seconds", SECONDS, "--start-at", start, "--no-digests"

        def load(region, options=options):
            own = "--region", region, "--url", urls[region], "--acknowledged", ROOT / f"{region}.acks"
            return run(*LOAD, *options, *own, **(NEW if region in new_clients else OLD))

        with ThreadPoolExecutor(3) as pool:
            reports = pool.map(load, urls)
            time.sleep(start + 1 - time.time())
            step and step()
            step = None
            for region, (failed, report) in zip(urls, reports):
                failed and verdict(False, f"before `{then}`, in {region}: {report}")
                slowest = max(it["from_due"]["max_ms"] for it in report["regions"] if it["from_due"])
                if report["failed"] or report["missed"] or slowest > 5000 or not report["counts"]["landed"]:
                    verdict(False, f"before `{then}`, in {region}: {slowest} ms", report)
                longest = max(longest, slowest)
    nodes["west"] is OLD and left_behind.latest()
    named = status()["upgrade"]["next_step"] or "nothing"
    named.startswith(then) or verdict(False, f"the next step is `{named}`, and not `{then}`")


status()["upgrade"]["stops_because"] and verdict(False, status()["upgrade"])
under_load(lambda: restart("east", NEW), [], "upgrade the clients in east")
under_load(lambda: restart("north", NEW), ["east"], "upgrade the remaining clients")
under_load(lambda: restart("north", OLD), ["east"], "upgrade the clients in east")
under_load(lambda: restart("north", NEW), ["east"], "upgrade the remaining clients")
under_load(lambda: (restart("west", NEW), cli("cluster", "upgrade", c.dir, **NEW)), urls, "nothing")

found = run("bench", "--find", *ROOT.glob("*.acks"), "--url", everywhere, **NEW)
verified = run("verify", "--every-region", "--url", everywhere, **NEW)
try:
    refusals = [left_behind.latest()]
except ogv.Error as error:
    refusals = [error.code, run("ls", "--url", urls["east"])[1]["error"]["code"]]
verdict(
    (found[0], verified[0], refusals) == (0, 0, ["unsupported_version"] * 2),
    f"at {rate} a second, the longest landing took {longest} ms",
    *(found, verified, refusals),
)
