# Input: three regions of three nodes, and east-1 is killed. Two jobs in the east tag different cuts with one name at once.
# Without the fix: both exit 0, and nobody can ever read at that name. CONTROL=1 kills west-1 instead.
# Right: one is refused. docs/concepts.md excuses only two regions.
from clusterlab import *

c = Cluster("--nodes", "9", "--regions", "3", "--placement", "global")
c.import_files({"a": "one\n"})
ada, at = c.client("ada"), ("--url", c.url("east-2"))
cuts = [ada.latest(), ada.land(ada.read("a").write("two\n"), message="two").token]
c.kill("west-1" if CONTROL else "east-1")
spoiled, quiet = [], {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
for name in (f"v{n}" for n in range(30)):
    exits = [job.wait() for job in [spawn(OGV, "tag", name, "--at", cut, *at, **quiet) for cut in cuts]]
    0 in exits or unset(f"no tag was made: {exits}")
    status, read = run("cat", "a", "--at", name, *at)
    if exits == [0, 0] and status:
        spoiled.append(read["error"]["message"])
verdict(not spoiled, f"{len(spoiled)} of 30 names were given twice. {spoiled[:1]}")
