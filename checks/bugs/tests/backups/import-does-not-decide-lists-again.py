# Input: agents append at once to a file that .ogvrules names, so the nodes decide for them. A copy restored from an earlier backup gets the later one with `bundle import`. There is no fault, and nobody writes to the copy.
# Without the fix: between two batches the copy's nodes see a list's conflict without its decision, and decide it themselves. The import exits 0, and the copy has other bytes in that file for good.
# Right: the copy has the digests of the backup.
import threading

from clusterlab import *

c = Cluster("--round-trips", "20,20,20")
c.import_files({".ogvrules": "*.list=all\n"} | {f"{n}.list": "top\n" for n in range(18)})
writers = [c.client(f"w{n}", node) for n, node in enumerate(c.nodes)]
cli("bundle", "export", "1.bundle", "--url", c.url())


def write(n):
    repo, path = writers[n % 3], f"{n if CONTROL else n % 2}.list"
    for turn in range(150):
        repo.land(repo.read(path).append(f"entry {n}.{turn}\n"), message="add")


threads = [threading.Thread(target=write, args=(n,)) for n in range(18)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
time.sleep(3)
cli("bundle", "export", "2.bundle", "--url", c.url())
wanted = cli("replay", "2.bundle")
copy = Cluster("--round-trips", "60,100,150", "--restore", f"{ROOT}/1.bundle", name="copy")
cli("bundle", "import", "2.bundle", "--url", copy.url())
time.sleep(4)
got = cli("digest", "--url", copy.url())
lines = [(cluster.cat("0.list") + cluster.cat("1.list")).splitlines() for cluster in (c, copy)]
verdict(
    got["tree"] == wanted["tree"],
    f"the backup has {wanted['operations']} operations, and the copy {got['operations']}; they have {len(lines[0])} and {len(lines[1])} lines, which differ at {sum(a != b for a, b in zip(*lines))} places; conflicts: {copy.conflicts()}",
)
