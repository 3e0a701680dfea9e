"""A node with a limit of 2 GiB on its data has ten text files of 52 MiB (the limit for text is 64 MiB).
After a restart, twenty clients each read the first five lines of one of them.

The bug was: the node loads eight or more files at once, whatever its memory limit, and aborts with
"memory allocation of ... bytes failed". It does so again after each start, for as long as the clients retry.
With `--memory-mib 512` and no hard limit, the same reads take over 1,500 MiB.
What is right (requests.md, "Overload"): the node keeps within its limit, and reads wait or are refused as `overloaded`.
"""

import os
import resource
from concurrent.futures import ThreadPoolExecutor

import ogv
from stress import plan, ready, verdict

os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

FILES, LIMITS = 10, {resource.RLIMIT_DATA: 2 << 30}

(node,) = plan({"east": 1})
node.start()
assert ready()
repo = ogv.connect(node.url)
for n in range(FILES):
    text = "".join(f"{line:060x}\n" for line in range(n, n + 900_000))
    assert not repo.land(ogv.create(f"data{n}.csv", text), message="Add").held
node.kill()
node.start(limits=LIMITS)
assert ready()


def read(n):
    try:
        return ogv.connect(node.url, timeout=20).read(f"data{n % FILES}.csv", 0, 5).text.count("\n") == 5
    except ogv.Error as error:
        return error.code


with ThreadPoolExecutor(2 * FILES) as pool:
    answers = list(pool.map(read, range(2 * FILES)))
died = [line for line in node.log.read_text().splitlines() if "memory allocation" in line][:1]
verdict(
    node.process.poll() is None and all(it in (True, "overloaded") for it in answers),
    f"exit status of the node {node.process.poll()} {died}; {answers.count(True)} of {len(answers)} reads answered",
)
