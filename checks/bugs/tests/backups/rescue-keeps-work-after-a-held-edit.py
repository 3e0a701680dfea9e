# Input: the pack with the nodes' own grant is lost to damage. In a later, sound pack one stale edit of Bob's is held. Bob then lands three
# unrelated new files, and Ada edits one. The admin runs `accept-loss --yes`, twice.
# Without the fix: all of that landed work is given up, although none of it needs anything that was lost.
# Right: it is saved again. CONTROL=1 has the grant in a sound pack.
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
bob, ada = who("bob"), who("ada")
stale = bob.read("g").write("bob, stale\n")
time.sleep(1.1)
ada.land(ada.read("g").write("ada, landed\n"), message="first")
bob.land(stale, message="stale").held or unset("it was not held")
for n in range(3):
    bob.land(ogv.create(f"new{n}", "bob\n"), message="other work").held and unset("it was held")
ada.latest()
ada.land(ada.read("new0").append("ada\n"), message="on top").held and unset("it was held")
time.sleep(11)  # The view commits.
server.kill()
flip(log, 500)
server.start()
until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")
for _ in range(2):
    status, answer = server.admin("accept-loss", "--yes")
    say(status, answer)
status and unset("it did not finish")
repo = who("ada")
tree = {it.path: it.text for it in repo.at(repo.latest()).checkout()}
verdict(tree.get("new0") == "bob\nada\n" and "new2" in tree and tree["g"] == "ada, landed\n", tree)
