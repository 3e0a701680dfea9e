"""Agents in three regions land at once. One change breaks a test, a node dies, and someone bisects and undoes it.
Right: that change is among the few that are named, and no tree that was tested has half of a change."""

from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = Cluster("--nodes", "3")
regions = "east", "west", "north"
founder = c.fill({f"{region}/{name}": "0\n" for region in regions for name in "ab"})
agents, good = {region: c.client(region, f"{region}-1") for region in regions}, founder.latest()


def work(region):
    repo = agents[region]
    repo.latest()
    for n in range(1, 21):
        edits = [repo.read(f"{region}/{name}").write(f"{n}\n") for name in "ab"]
        broken = [ogv.create("broken", "")] if (region, n) == ("west", 13) else []
        repo.land(*edits, *broken, message=f"{region} {n}")


list(ThreadPoolExecutor().map(work, regions))
c.kill("west-1")
test = f"for it in east west north; do cmp $it/a $it/b || touch {ROOT}/half; done; test ! -e broken"
report = cli("bisect", "--url", c.url(), "--good", good, "--", "sh", "-c", test)
named = [op["message"] for op in report["operations"]]
founder.undo(author="west", since="1h")
is_right = "west 13" in named and len(named) <= 3 and not (ROOT / "half").exists()
verdict(is_right and "broken" not in tree(founder), named, report["tests"])
