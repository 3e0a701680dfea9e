# Input: three nodes. The connection that carries an import's one commit stalls, so another node saves it. Four more commits are imported. The stalled bytes arrive.
# Without the fix: the next `git import`, with nothing new in Git, takes the late copy for the newest commit and imports the other four again, on top of later work.
# Right: "Nothing to import", and the tree stays as it is (git.md: an import brings every commit that no import has brought yet).
import socket
import threading

from clusterlab import *

cluster = Cluster()
url = cluster.urls()["east"]
pin, address = url.split("@")
listener, release, stalled = socket.create_server(("127.0.0.1", 0)), threading.Event(), []


def pump(source, sink, may_stall):
    try:
        while data := source.recv(1 << 20):
            if may_stall and len(data) > 8000 and not stalled:
                stalled.append(data)
                release.wait()
            sink.sendall(data)
    except OSError:
        pass


def relay():
    while True:
        client, server = listener.accept()[0], socket.create_connection(address.split(":"))
        for ends in ((client, server, not CONTROL), (server, client, False)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
source = ROOT / "source"
source.mkdir()
git(source, "init", "-q")
steps = [
    {"data": os.urandom(6000).hex(), "version": "1\n"},
    {"secret": "oops\n"},
    {"version": "2\n"},
    {"secret": None, "old": "old\n"},
    {"version": "3\n"},
]
for n, files in enumerate(steps):
    for name, text in files.items():
        (source / name).write_text(text) if text else (source / name).unlink()
    git(source, "add", "-A"), git(source, "commit", "-qm", "Step")
    if n == 0:
        assert (
            cli("git", "import", source, "--url", f"{pin}@127.0.0.1:{listener.getsockname()[1]}")["commits"]
            == 1
        )
assert cli("git", "import", source, "--url", url)["commits"] == 4 and (CONTROL or stalled)
release.set()
time.sleep(1)
ann = cluster.agent("ann", url)
state = lambda: (
    {f.path: f.text[:8] for f in ann.at(ann.latest()).checkout()},
    [(c.path, c.kind) for c in ann.conflicts()],
    len(ann.log()),
)
ann.land(ann.read("old").delete(), message="No longer needed")
before, again = state(), cli("git", "import", source, "--url", url)
verdict(
    again["commits"] == 0 and state() == before,
    {"commits": again["commits"], "clashes": again["clashes"], "before": before, "after": state()},
)
