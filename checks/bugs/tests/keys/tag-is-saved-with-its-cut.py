# Input: three sound nodes, and links to the west of 2 MB/s. Ada lands 30 MB of text and an edit. Someone in the west runs `ogv tag v1`, and then takes a backup of the state just after the tag.
# The bug was: the tag's pack rests only on what the west had. The cut of the tag's operation lacks work that the tag names, for good. Its backup restores a repository that lists v1 and can never read it.
# Right: every cut that has a tag has all of its operations, so the tag "survives backup and restore".
import base64

from storelab import *

cluster = Cluster(proxied=True)
ada, at = cluster.client("ada"), ("--url", cluster.url())
ada.land(ogv.create("a", "old\n"), message="start")
time.sleep(1)
if not CONTROL:
    cluster.wires.rate = {
        pair: 2e6 for node in ("east-1", "north-1") for pair in ((node, "west-1"), ("west-1", node))
    }
for n in range(30):
    ada.land(ogv.create(f"data/{n}.txt", base64.encodebytes(os.urandom(750_000))), message="data")
ada.land(ada.read("a").write("new\n"), message="edit")
time.sleep(2)
op = cli("tag", "v1", "--url", cluster.url("west-1"))["op"]
cluster.wires.rate = {}
time.sleep(4)
say(
    "at the tag:",
    repr(cli("cat", "a", "--at", "v1", *at)["text"]),
    "and just after its operation:",
    repr(cli("cat", "a", "--at", op, *at)["text"]),
)
cli("bundle", "export", f"{ROOT}/backup.bundle", "--at", op, *at)

copy = Served()
spawn(
    OGV,
    "serve",
    copy.dir,
    "--listen",
    f"127.0.0.1:{copy.port}",
    "--restore",
    f"{ROOT}/backup.bundle",
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
there = ("--url", CHILDREN[-1].stdout.readline().strip())
[tag] = cli("tag", *there)["tags"]
status, answer = run("cat", "a", "--at", "v1", *there)
verdict(
    status == 0 and answer["text"] == "new\n",
    f"the restored copy lists {tag['name']}, and reading at it gives {answer.get('text') or answer['error']['message']!r}",
)
