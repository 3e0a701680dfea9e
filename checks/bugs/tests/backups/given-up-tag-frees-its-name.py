# Input: a pack is lost to damage. A tag was made after it. The admin accepts the loss, imports a backup that has all of the lost
# work, and runs `accept-loss --yes` once more, as operating.md says.
# Without the fix: the tag counts as "saved again" and is not in `given_up`, but it can never be read ("made in another cluster"), and its name is taken.
# Right: the tag reads as it did, or it is listed as given up and its name is free.
from storelab import *

server = Served()
server.start()
at = ("--url", server.url, "--timeout", "10")
land = lambda path: ogv.connect(server.url).land(ogv.create(path, os.urandom(1000).hex()), message="add")
logs = lambda: set(glob.glob(f"{server.dir}/**/packs/*.log", recursive=True))
land("a")
CONTROL and cli("tag", "v1", *at)
server.kill()
before = logs()
server.start()
land("b")
cli("bundle", "export", f"{ROOT}/backup", *at)
server.kill()
(log,) = logs() - before
server.start()
land("c")
CONTROL or cli("tag", "v1", *at)
time.sleep(11)  # The view commits.
server.kill()
flip(log, 500)
server.start()
until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")
say(server.admin("accept-loss", "--yes"))
cli("bundle", "import", f"{ROOT}/backup", *at)
say(server.admin("accept-loss", "--yes"))
read = run("ls", "--at", "v1", *at)
verdict(read[0] == 0 or run("tag", "v1", *at)[0] == 0, read)
