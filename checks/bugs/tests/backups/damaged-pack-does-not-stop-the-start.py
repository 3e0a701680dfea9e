# Known issue: A damaged pack keeps a lone node `starting` for ever if its view must be rebuilt. Restore a backup. [crash or hang]
# Input: one byte of a pack of `ogv serve` is flipped, and its view must be built again (as after damage to it, an upgrade, or a kill before its commit).
# Happens: the node stays `starting` for ever. Nothing can be read or backed up, and `cluster status` and `accept-loss` fail too, so the manual's way out cannot be taken.
# Right: reads go on and say that they are incomplete, `accept-loss` lists the pack, and after `--yes` the work before it is served.
from storelab import *

server = Served()
server.start()
repo = ogv.connect(server.url, timeout=4)
for n in range(30):
    repo.land(ogv.create(f"f{n}", os.urandom(100).hex() + "\n"), message="add")
time.sleep(3)
server.kill()
if not CONTROL:
    flip(server.log(), 2000)
shutil.rmtree(os.path.join(os.path.dirname(server.log()), "..", "views"))
server.start()
until(lambda: server.admin("status")[0] == 0, 20)
say("status:", str(server.admin("status"))[:200])
say("accept-loss:", server.admin("accept-loss", "--yes"))
server.kill()
server.start()
try:
    verdict(ogv.connect(server.url, timeout=10).read("f0").text, "the work before the damage is served")
except ogv.Error as error:
    verdict(False, f"f0, which lies before the damage, cannot be read: {error}")
