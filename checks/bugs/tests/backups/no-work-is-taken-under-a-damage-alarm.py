# Input: one byte of an older pack of `ogv serve` is flipped. The node raises its alarm, and `accept-loss` lists the pack as missing. A client lands a change 10 s later.
# Without the fix: the change is acknowledged, as is any other for as long as the alarm is up. It rests on the lost pack, so no backup can have it, and `accept-loss --yes` throws it away.
# Right: "the cluster takes no writes" while saved work is missing (operating.md), so nothing more is lost than was damaged or rested on it then.
from storelab import *

server = Served()
server.start()
repo = ogv.connect(server.url, timeout=4)
for n in range(30):
    repo.land(ogv.create(f"f{n}", os.urandom(100).hex() + "\n"), message="add")
let_views_commit(server.dir)
server.kill()
if not CONTROL:
    flip(server.log(), 2000)
server.start()
CONTROL or until(lambda: server.admin("accept-loss")[1].get("lost"), 60) or unset("no loss was listed")
time.sleep(10)
try:
    repo.land(ogv.create("later.txt", "work\n"), message="later")
except ogv.Error as error:
    verdict(error.retryable and not CONTROL, f"refused: {error}")
say("later.txt is acknowledged;", server.admin("accept-loss", "--yes")[1])
time.sleep(3)
server.kill()
server.start()
paths = [entry.path for entry in ogv.connect(server.url, timeout=10).ls()]
verdict(
    "later.txt" in paths,
    f"later.txt was acknowledged, and the tree now has {len(paths)} files, {'with' if 'later.txt' in paths else 'without'} it",
)
