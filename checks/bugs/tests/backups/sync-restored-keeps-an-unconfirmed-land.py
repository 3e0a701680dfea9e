# Input: a cluster dies while a working copy lands a change to two files, which is "not confirmed, and is kept". A backup is restored, and the copy runs `sync --restored URL`.
# Without the fix: it saves the claim there, fails for good with "the token is from another cluster", and forgets the land. The nodes hold that change, with no rival. Landed again and kept, its lines are in the files twice.
# Right: the kept land is sent to the restored cluster and applies once, as it does if it changes one file.
from clusterlab import *

c = Cluster()
c.import_files({"a": "old\n", "b": "old\n"})
ada = c.clone("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
c.kill("west-1", "north-1")
for path in "a" if CONTROL else "ab":
    put(f"{ada}/{path}", "old\nnew\n")
if run("land", "-m", "add a line", "--timeout", "3", cwd=ada)[0] != 75 or not os.path.exists(
    f"{ada}/.ogv/landing"
):
    unset("the land is not kept")
c.admin("down")
copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
cli("cluster", "upgrade", copy.dir)
status, answer = run("sync", "--restored", copy.url(), cwd=ada)
print("sync --restored:", status, answer.get("error", {}).get("message", "done"))
time.sleep(4)
cli("sync", cwd=ada), cli("land", "-m", "add a line", cwd=ada)
left = cli("conflicts", cwd=ada)["conflicts"]
for conflict in left:
    print("suggested:", conflict["suggested"], run("decide", conflict["id"], "--all", cwd=ada)[0])
verdict(
    not status and not left and copy.cat("a") == "old\nnew\n",
    f"sync --restored exits {status}, {len(left)} conflict is left, and then a is {copy.cat('a')!r}",
)
