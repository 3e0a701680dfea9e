"""Input: two groups. One seat of the second has a full disk, and another dies as the third seals a pack. Ann changes two files in the dead one's region.
Without the fix: her look for rivals waits for that pack, which the dead seat may hold, and which no other can save.
Right: her change lands, since `latest` is complete and her own group is sound. CONTROL=1 makes room first."""

import threading

from clusterlab import *

c = Cluster("--nodes", "6")
c.fill({"a": "old\n", "b": "old\n"})
full, dead, writer = (name for name, node in c.status().items() if node["group"] == 1)
small_disks(c, full)
ann, bot = c.http("ann", dead.replace("-2", "-1")), c.http("bot", writer)


def new_file():
    files = [{"path": os.urandom(8).hex(), "text": os.urandom(4096).hex()}]
    return {"operations": bot.signed(bot("drafts", {"message": "Add", "create": files})["operations"])}


fill_disk(c, full)
is_full = lambda: bot("operations", new_file()) and "packs cannot" in str(c.status().get(full))
until(is_full, 60) or unset("the disk took every pack")
change = ann.draft({"a": "new\n", "b": "new\n"})
stranded = [new_file() for _ in range(16)]
c.signal(signal.SIGSTOP, dead)
posts = [threading.Thread(target=bot, args=["operations", it], daemon=True) for it in stranded]
for post in posts:
    post.start()
time.sleep(2)
c.kill(dead)
CONTROL and os.remove(f"{c.data(full)}/ballast")
until(lambda: ann("latest").get("complete"), 60) or unset("the group is not heard")
answer = ann("operations", change, wait=15)
verdict(c.cat("a") == "new\n", answer)
