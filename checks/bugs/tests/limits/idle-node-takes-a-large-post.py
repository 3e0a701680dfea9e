# Input: an idle node with `--memory-mib 256` is posted a file of 14 MiB over HTTP. The stated limit is about 23 MiB.
# The bug was: every try waits 5 s and gets `overloaded`. The request waits for memory that it holds itself.
# Right: it is saved ("what is larger than all of the room is let in when little else is"), or refused finally as `too_large`.
import base64

from storelab import *

cluster = Cluster(options=("--memory-mib", "256"))
program = Http(cluster, "ada", "east-1")
content = os.urandom((8 if CONTROL else 14) << 20)
operations = program.draft(
    create=[{"path": "big.bin", "text": {"base64": base64.b64encode(content).decode()}}]
)
for attempt in range(5):
    time.sleep(1)
    cluster.metrics("east-1")["work_bytes"] < 1 << 20 or unset("the node is not idle")
    error = program("operations", {"operations": operations}).get("error")
    if not error or error["code"] == "too_large":
        verdict(True, error or "saved")
verdict(False, f"five tries on an idle node: {error}")
