"""Input: default (global) placement, two replica groups. A change to 70 files finds one file stale, and makes a second attempt.
Its client is paused during that attempt's look, and one group then loses its majority, so no node may void the claim. Bob lands
an edit of one of the lines, three seconds into the pause. Eight seconds after that, the client wakes.
Without the fix: it publishes on its old verdict, and Bob's edit is pushed out of the tree. With two files it would look again.
Right: Lasting. Bob's edit stays."""

from clusterlab import *

CLIENT = """
import ogv, sys
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
edits = [file.write("wide\\n") for file in repo.read_many([f"f{n}" for n in range(70)])]
print("read", flush=True), input()
def remake(file):
    print("remade", flush=True)
    return file.write("wide\\n") if file.path == "f0" else None
try:
    print("held" if repo.land(*edits, message="wide", remake=remake).held else "landed", flush=True)
except ogv.Error as error:
    print(error.code, flush=True)
"""


def pause_a_change(name):
    """A new cluster, Bob and the paused client. `None` if its change was published before the pause could begin."""
    c = Cluster("--nodes", "6", "--round-trips", "100,100,100", name=name)
    for key in ROOT.glob("*.key"):
        key.unlink()
    c.fill({f"f{n}": "old\n" for n in range(70)})
    bob = c.client("bob")
    client = c.program(CLIENT, "ada")
    bob.land(bob.read("f0").write("bob\n"), message="makes the first attempt stale")
    print(file=client.stdin, flush=True)
    if client.stdout.readline().strip() != "remade":
        unset("there was no second attempt")
    time.sleep(0.06)
    client.send_signal(signal.SIGSTOP)
    time.sleep(0.8)
    c.signal(signal.SIGSTOP, "west-2", "north-2")
    time.sleep(2.2)
    file = bob.read("f1")
    if file.text == "old\n" and not bob.land(file.write("bob\n"), message="lands during the pause").held:
        return c, bob, client
    client.kill(), c.kill(*c.nodes)


scenes = filter(None, (pause_a_change(f"c{n}") for n in range(10)))
c, bob, client = next(scenes, None) or unset("the wide change was always published before the pause")
time.sleep(8)
client.send_signal(signal.SIGCONT)
time.sleep(2)
c.signal(signal.SIGCONT, "west-2", "north-2")
print("the wide change:", client.stdout.read().split()[-1:])
verdict(tree(bob)["f1"] == "bob\n", f"f1 is {tree(bob)['f1']!r}, conflicts {listed(bob)}")
