"""Input: three nodes run. `cluster add DIR HOSTS` adds three machines, which form a new group. It writes their folders,
so they cannot be running yet. Meanwhile a client lands a change to two files, an admin takes a backup, and the old
nodes restart.
Without the fix: until the new machines run, every change to several files and every backup fails, and a node that restarts never
serves again. No command takes the group back out.
Right: a group that has never run stops nothing."""

import socket

from clusterlab import *

c = Cluster()
c.fill({"a": "old\n", "b": "old\n"})
ada = c.client("ada", timeout=10)
# Bound and not listening, so these addresses refuse connections.
sockets = [socket.socket() for _ in range(3)]
with open(f"{ROOT}/hosts", "w") as file:
    for it, region in zip(sockets, ("east", "west", "north")):
        it.bind(("127.0.0.1", 0))
        file.write(f"{region}-2 {region} 127.0.0.1:{it.getsockname()[1]}\n")
# As for a cluster of separate machines, the command is to write the folders and start nothing.
with open(f"{c.dir}/authority.toml", "r+") as file:
    root = file.read()
    file.seek(0), file.write(root.replace("local = true", "local = false"))
added = c.admin("add", f"{ROOT}/hosts")
with open(f"{c.dir}/authority.toml", "w") as file:
    file.write(root)
if added[0]:
    unset(added)
got = {}
try:
    got["change"] = (
        "held" if ada.land(*(ada.read(path).write("new\n") for path in "ab"), message="two").held else "ok"
    )
except ogv.Error as error:
    got["change"] = str(error)[:110]
status, answer = run("bundle", "export", f"{ROOT}/b.bundle", "--url", c.url(), "--timeout", "8")
got["backup"] = answer["error"]["message"] if status else "ok"
c.kill(*c.nodes)
c.start(*c.nodes)
status, answer = run("cat", "a", "--url", c.url(), "--timeout", "25")
got["read after a restart"] = answer["error"]["message"] if status else "ok"
verdict(set(got.values()) == {"ok"}, got)
