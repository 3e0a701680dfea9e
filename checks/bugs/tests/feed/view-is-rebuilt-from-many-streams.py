# Input: the three seats of a group have each been restarted 36 times, and each time were sent a text file of 1 MB (108 streams). Then a leaf, which has all of its region's shards, comes back with an empty disk.
# Without the fix: a fetch takes at least one pack of every stream, so its answer is over the 64 MiB of a frame and the connection is closed. The leaf asks again for ever and stays `starting`, with no alarm, while each seat burns a core.
# Right: the leaf builds its view and is `ready`, as it is within seconds when the same files are in three streams.
import base64
from concurrent.futures import ThreadPoolExecutor

from storelab import *

cluster, seats = Cluster([2, 1, 1]), ["east-1", "west-1", "north-1"]
cluster.key("ada")
cli("cluster", "rebalance", cluster.dir, "--drain", "east-1")


def add(node, round):
    program, text = Http(cluster, "ada", node), base64.encodebytes(os.urandom(750_000)).decode()
    answer = program(
        "operations", {"operations": program.draft(create=[{"path": f"{node}/{round}.txt", "text": text}])}
    )
    "error" not in answer or unset(answer)


for round in range(36):
    with ThreadPoolExecutor() as pool:
        list(pool.map(add, seats, [round] * 3))
    if not CONTROL:
        cluster.kill(*seats)
        cluster.start(*seats)
        cluster.wait_ready() or unset("the nodes did not start again")
say("streams:", cluster.metrics("east-1")["store_streams"])
cluster.kill("east-2")
shutil.rmtree(cluster.data("east-2"))
busy, began = lambda: sum(cluster.metrics(node)["cpu_seconds_total"] for node in seats), time.time()
before = busy()
cluster.start("east-2")
is_ready = cluster.wait_ready("east-2", seconds=40)
verdict(
    is_ready,
    f"the leaf is {cluster.health('east-2')} after {time.time() - began:.0f} s, {cluster.metrics('east-2')['lag_packs']:.0f} packs behind; "
    f"the seats used {busy() - before:.0f} s of processor; alarms: {cluster.alarms()}",
)
