# Input: sixteen programs with one key download a file of 60 MiB from a node with `--memory-mib 1024`. There is no fault.
# The bug was: most get status 200 and part of the bytes, and then the connection is closed, because one chunk's read was refused as `overloaded` and is not tried again.
# Right: an overloaded node "delays or refuses retryably, and finishes what has begun": each gets the whole file, or a 429.
import collections
from concurrent.futures import ThreadPoolExecutor

from storelab import *

cluster, content = Cluster(options=("--memory-mib", "1024")), os.urandom(60 << 20)
cluster.client("ada").land(ogv.create("big.bin", content), message="add")


def download(_):
    answer = Http(cluster, "ada", "east-1")("raw", path="big.bin", wait=60)
    if "raw" in answer:
        return "whole" if answer["raw"] == content else "wrong"
    return "cut off" if answer["error"]["message"].startswith("IncompleteRead") else answer["error"]["code"]


with ThreadPoolExecutor(2 if CONTROL else 16) as pool:
    ends = collections.Counter(pool.map(download, range(32)))
verdict(set(ends) <= {"whole", "overloaded"}, dict(ends))
