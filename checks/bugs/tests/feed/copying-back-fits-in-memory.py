# Input: three nodes have each been restarted 20 times, with 13 MiB written to each in between (60 streams, 780 MiB). One comes back with an empty disk, a limit of 512 MiB on its data, and syncs that take 0.1 s (with quick syncs it happens in most runs).
# Without the fix: it queues up to 12 MiB for every stream, outside its budget, and aborts with "memory allocation failed". With the same bytes in three streams it copies them within the limit.
# Right: the node keeps to its memory limit however often the cluster has been restarted, and becomes ready.
from concurrent.futures import ThreadPoolExecutor

from storelab import *

cluster = Cluster()
cluster.key("ada")


def add(node, round):
    cluster.client("ada", node).land(ogv.create(f"{node}/{round}.bin", os.urandom(13 << 20)), message="add")


for round in range(20):
    with ThreadPoolExecutor() as pool:
        list(pool.map(add, cluster.names, [round] * 3))
    if not CONTROL:
        cluster.kill(*cluster.names)
        cluster.start(*cluster.names)
        cluster.wait_ready() or unset("the nodes did not start again")
say("streams:", cluster.metrics("east-1")["store_streams"])
cluster.kill("west-1")
shutil.rmtree(cluster.data("west-1"))
cluster.env["west-1"] = {"TOKIO_WORKER_THREADS": "2"}
slow = [
    "strace",
    "-D",
    "-f",
    "-qq",
    "--seccomp-bpf",
    "-o/dev/null",
    "-etrace=fdatasync",
    "-einject=fdatasync:delay_enter=100000",
]
cluster.start("west-1", under=["prlimit", f"--data={512 << 20}", *slow])
node, most, end = cluster.process["west-1"], 0, time.time() + 160
while node.poll() is None and cluster.health("west-1") != "ready" and time.time() < end:
    most = max(most, cluster.metrics("west-1").get("resident_bytes", 0))
    time.sleep(0.1)
with open(f"{cluster.dir}/nodes/west-1/node.log") as log:
    last = [line.strip() for line in log if "memory allocation" in line or "panic" in line][:1]
verdict(
    cluster.health("west-1") == "ready",
    f"exit status {node.poll()}, {most / 2**20:.0f} MiB resident at most"
    + (f"; {last}"[:400] if node.poll() else ""),
)
