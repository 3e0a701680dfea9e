# Input: a node with a limit of 2 GiB on its data. HTTP clients, one after another, ask for one text file of 10 MB, and stall without reading it.
# The bug was: each answer stays in memory, outside the budget (`work_bytes` is 0), and no stalled connection is closed. The node aborts for lack of memory.
# Right: "every answer is counted until it has been sent", and further calls wait or are refused (requests.md). If the clients read, all is well.
from stress import *

(node,) = up(memory=2 << 30)
repo = ogv.connect()
repo.land(ogv.create("data.csv", "".join(f"{n:099d}\n" for n in range(100_000))), message="Add")
agent(repo, "reader")
readers, counted = [], 0
try:
    while len(readers) < 250:
        readers.append(Http(node, ROOT / "reader.key"))
        readers[-1].send("file", path="data.csv")
        readers[-1].link.getresponse().read() if CONTROL else time.sleep(0.2)
        counted = max(counted, node.metrics()["work_bytes"])
except OSError:
    time.sleep(2)
died = [line for line in node.log.read_text().splitlines() if "memory allocation" in line][:1]
verdict(
    node.is_up(),
    f"{len(readers)} readers, at most {counted / 2**20:.0f} MiB counted, exit status {node.process.poll()} {died}",
)
