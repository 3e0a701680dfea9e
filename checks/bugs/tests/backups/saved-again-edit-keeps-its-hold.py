# Input: the nodes save their own grant at their first `Hold`. That pack is lost to damage. In a later, sound pack, Ada's edit of
# another file has landed and Bob's stale one is held. The admin runs `accept-loss --yes`.
# Without the fix: Bob's edit is saved again without its `Hold`, whose author is the lost grant, and pushes Ada's landed edit out of the tree.
# Right: a stale edit pushes nothing out. Its `Hold` is saved again with it, or neither is.
from storelab import *

server = Served()
server.start()
for name in ("ada", "bob"):
    until(lambda: not run("key", "new", f"{ROOT}/{name}.key", "--name", name, "--url", server.url)[0], 10)
who = lambda name: ogv.connect(server.url, key=f"{ROOT}/{name}.key")
logs = lambda: set(glob.glob(f"{server.dir}/**/packs/*.log", recursive=True))


def race(path):
    ada, bob = who("ada"), who("bob")
    stale = bob.sign(bob.read(path).write("bob, stale\n"), message="stale")
    time.sleep(1.1)
    ada.land(ada.read(path).write("ada, landed\n"), message="first")
    bob.send(stale).held or unset("it was not held")


for path in "fg":
    who("ada").land(ogv.create(path, "old\n"), message="add")
CONTROL and race("f")  # The grant is then in a sound pack.
server.kill()
before = logs()
server.start()
who("ada").land(ogv.create("x", os.urandom(1000).hex()), message="to be damaged")
CONTROL or race("f")
server.kill()
(log,) = logs() - before
server.start()
race("g")
time.sleep(11)  # The view commits.
server.kill()
flip(log, 500)
server.start()
until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")
for _ in range(2):
    status, answer = server.admin("accept-loss", "--yes")
    say(status, answer)
status and unset("it did not finish")
text = who("ada").read("g").text
verdict(text == "ada, landed\n", f"g has {text!r}")
