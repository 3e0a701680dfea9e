# Input: a node that may use 2 GiB has one text file of 60 MB. 200 connected HTTP clients ask for it at once, and read their answers.
# Without the fix: the node aborts: "memory allocation of … bytes failed". CONTROL=1 reads two at a time.
# Right: each is answered or refused retryably, and the node keeps to its memory.
import collections
from concurrent.futures import ThreadPoolExecutor

import ogv
from clusterlab import *
from signing import NO_ANSWER, Caller

c = Cluster(*ONE)
c.client("ada").land(ogv.create("big", "".join(f"{n:099d}\n" for n in range(600_000))), message="add")
c.admin("down")
with open(f"{ROOT}/log", "w") as log:
    node = spawn(
        "prlimit",
        f"--data={2 << 30}",
        "--core=0",
        OGV,
        "node",
        f"{c.dir}/nodes/east-1",
        stdout=log,
        stderr=log,
    )
until(c.is_ready, 30) or unset("the node did not start")
caller = Caller(c.url(), f"{c.dir}/ca.pem", f"{ROOT}/ada.key")
links = [caller.connect(30) for _ in range(2 if CONTROL else 200)]
for link in links:
    caller.request(link, "/v1/latest")
    link.getresponse().read()


def finish(link):
    try:
        (answer := link.getresponse()).read()
        return answer.status
    except NO_ANSWER:
        return "no answer"


ends = collections.Counter()
for _ in range(3):
    try:
        [caller.request(link, "/v1/raw?path=big") for link in links]
    except NO_ANSWER:
        break
    with ThreadPoolExecutor(len(links)) as pool:
        ends.update(pool.map(finish, links))
died = [line for line in get(f"{ROOT}/log").splitlines() if "memory allocation" in line][:1]
verdict(node.poll() is None and not died, f"{dict(ends)}; exit status {node.poll()} {died}")
