# Input: three nodes. Ann makes a text file of 52 MiB whose last line has no newline, and Bob appends a line. Its authors are read at one token.
# Wrong: /v1/file on the node that has the file says that Ann wrote her last line, and on the others that Bob did. `ogv blame` says Bob, and a range Ann.
# Right: all say Ann, as they do with a file of 40 MiB (CONTROL=1). A line keeps its author when it is given a newline.
from clusterlab import *

cluster = Cluster(*PATIENT, "--nodes", "3", "--regions", "1")
ann, bob = cluster.client("ann", timeout=100), cluster.client("bob", timeout=100)
count = (40 if CONTROL else 52) * 2**20 // 1000
ann.land(
    ogv.create("big.txt", "".join(f"{number:0999}\n" for number in range(count)) + "last"), message="base"
)
bob.latest()
token = bob.land(bob.read("big.txt", count).append("more\n"), message="Append").token
got = {}
for node in cluster.nodes:
    runs = cluster.http("bob", node)("file", path="big.txt", at=token, wait=100)["authors"]
    got[node] = [run["author"] for run in runs for _ in range(run["lines"])][count]
got["ogv blame"] = cli("blame", "big.txt", "--at", token, "--url", cluster.url())["lines"][count]["author"]
got["a range"] = bob.at(token).blame("big.txt", count, count + 1)[0].author
verdict(set(got.values()) == {"ann"}, f"the author of line {count + 1} at one token: {got}")
