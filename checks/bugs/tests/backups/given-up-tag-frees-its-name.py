# Input: a pack is lost to damage. A tag was made after it. The admin accepts the loss, imports a backup that has all of the lost
# work, and runs `accept-loss --yes` once more, as operating.md says.
# Without the fix: the tag counts as "saved again" and is not in `given_up`, but it can never be read ("made in another cluster"), and its name is taken.
# Right: the tag reads as it did, or it is listed as given up and its name is free.
from rescue import *

server.start()
at = ("--url", server.url, "--timeout", "10")
land = lambda path: ogv.connect(server.url).land(ogv.create(path, os.urandom(1000).hex()), message="add")
land("a")
CONTROL and cli("tag", "v1", *at)
log = log_of(lambda: (land("b"), cli("bundle", "export", f"{ROOT}/backup", *at)))
land("c")
CONTROL or cli("tag", "v1", *at)
damage(log)
say(server.admin("accept-loss", "--yes"))
cli("bundle", "import", f"{ROOT}/backup", *at)
say(server.admin("accept-loss", "--yes"))
read = run("ls", "--at", "v1", *at)
verdict(read[0] == 0 or run("tag", "v1", *at)[0] == 0, read)
