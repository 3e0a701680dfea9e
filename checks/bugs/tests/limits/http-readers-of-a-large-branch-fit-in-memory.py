"""Steps: a node has a limit of 4 GiB on its data. A branch adds 40,000 files of 1 KB, which is well within the 64 MiB of work
that HTTP takes. 64 HTTP clients with a read-only key each read a README of six bytes on that branch, twice.
Wrong: each call decodes and keeps its own copy of all the branch's work, outside the budget, and the node aborts.
Right: the node stays up, and answers, delays or refuses.
CONTROL=1 lands the files on main, and leaves the branch with one small file."""

from collections import Counter

from stress import *

(node,) = up(memory=4 << 30)
repo = ogv.connect(timeout=60)
repo.land(ogv.create("README", "hello\n"), message="Add")
repo.start_branch("vendor")
repo.on("vendor").land(ogv.create("NOTES", "hello\n"), message="Add")
place = repo if CONTROL else repo.on("vendor")
line = 'static const char *message_%d = "the quick brown fox jumps over the lazy dog, again and again";\n'
body = "".join(line % n for n in range(10))
for start in range(0, 40_000, 4000):
    files = (ogv.create(f"vendor/{n // 500}/{n}.c", f"// {n}\n{body}") for n in range(start, start + 4000))
    place.land(*files, message="Vendor a library")
key, before = new_key("reader", "--agent", "--read-only"), node.peak_mib()


def read(_):
    try:
        return Http(node, key).call("file", path="README", branch="vendor").get("error", {"code": "read"})["code"]
    except Exception:  # noqa: BLE001 (a node can die at any point of its answer)
        return "no answer"


read(0) == "read" or unset("one reader alone gets no file")
with ThreadPoolExecutor(64) as pool:
    got = Counter(pool.map(read, range(128)))
until(lambda: not node.is_up(), 3)
words = [it for it in node.log.read_text().splitlines() if "memory allocation" in it][:1]
after = f"{node.peak_mib()} MiB" if node.is_up() else f"exit status {node.process.poll()} {words}"
verdict(node.is_up(), f"{dict(got)}; the node had taken {before} MiB, and now has {after}")
