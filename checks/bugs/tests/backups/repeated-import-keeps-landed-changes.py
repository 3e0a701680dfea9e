# Input: a copy is restored from a backup. `bundle import` of a later one is killed half-way, and run again 4 s later.
# Without the fix: the copy's nodes void the claims whose Publish had not been sent yet. The second run exits 0, but those landed changes are out of the tree for good.
# Right: "it is safe to repeat": after the second run the copy has the digests of the backup.
import threading

from clusterlab import *

c = Cluster(*ONE)
c.import_files({f"f{n}": "0\n" for n in range(64)})
writers = [c.client(f"w{n}") for n in range(4)]
cli("bundle", "export", "1.bundle", "--url", c.url())


def write(n):
    repo = writers[n % 4]
    for turn in range(150):
        repo.land(*(repo.read(f"f{2 * n + k}").append(f"{turn}\n") for k in (0, 1)), message="two files")


threads = [threading.Thread(target=write, args=(n,)) for n in range(32)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
cli("bundle", "export", "2.bundle", "--url", c.url())
wanted = cli("replay", "2.bundle")
if c.conflicts():
    unset("the first cluster has conflicts")

for attempt in range(5):
    copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name=f"copy{attempt}")
    if not CONTROL:
        watcher = copy.client("w0")
        first = spawn(
            OGV, "bundle", "import", f"{ROOT}/2.bundle", "--url", copy.url(), stdout=subprocess.DEVNULL
        )
        until(lambda: watcher.read("f0").text != "0\n", 20, 0.001)
        first.kill()
        if first.wait() == 0:
            continue
        time.sleep(4)
    status, answer = run("bundle", "import", "2.bundle", "--url", copy.url())
    if status:
        verdict(False, answer)
    got = cli("digest", "--url", copy.url())
    if CONTROL or got["tree"] != wanted["tree"] or attempt == 4:
        differing = sum(a != b for a, b in zip(copy.tree().values(), c.tree().values()))
        verdict(
            got["tree"] == wanted["tree"],
            f"the import says {answer['sent']} sent; {differing} of 64 files differ from the backup, and {len(copy.conflicts())} changes are held",
        )
unset("the import ended before it could be killed")
