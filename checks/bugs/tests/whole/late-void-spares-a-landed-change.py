"""Input: default (global) placement. A client is paused after it has saved its claim. East's node finds the claim idle,
seals a Void, and crashes before another node has it. The client wakes, publishes, and is told that the change has landed.
Bob builds a second change on it, which lands too. Ten seconds later east's node is started again.
Without the fix: the Void is saved now. The first change leaves the tree, long after it was reported as landed, and the second
is split: one of its files stays and one goes.
Right: both changes stay. At the least, the second is not split."""

from clusterlab import *

CLIENT = """
import ogv, sys
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
edits = [repo.read(path).write("first\\n") for path in sys.argv[3:]]
print("go", flush=True)
print(repo.land(*edits, message="first").held, flush=True)
"""
c = Cluster("--round-trips", "100,100,100")
c.fill({f"{name}{n}": "old\n" for name in "abc" for n in range(5)})
cli("cluster", "upgrade", c.dir)
bob, key = c.client("bob", "north-1"), c.key("ada")
for n in range(5):
    a, b, other = f"a{n}", f"b{n}", f"c{n}"
    client = spawn(
        sys.executable, "-c", CLIENT, c.url("north-1"), key, a, b, stdout=subprocess.PIPE, text=True
    )
    client.stdout.readline()
    time.sleep(0.05)
    client.send_signal(signal.SIGSTOP)
    # East's own logs start with its number, 0. It writes nothing there now but the Void.
    packs = f"{c.data('east-1')}/packs"
    own = lambda: sum(
        os.path.getsize(f"{packs}/{f}")
        for f in os.listdir(packs)
        if f.startswith("0000") and f.endswith(".log")
    )
    size = own()
    until(lambda: own() > size, 5, 0.001)
    time.sleep(0.005)
    c.signal(signal.SIGKILL, "east-1")
    client.send_signal(signal.SIGCONT)
    if client.stdout.readline().strip() == "False":
        bob.latest()
        second = bob.land(bob.read(a).write("second\n"), bob.read(other).write("second\n"), message="second")
        time.sleep(10)
        of = lambda: [tree(bob)[path].strip() for path in (a, b, other)]
        print("both landed:", of(), "held:", second.held)
        c.up()
        time.sleep(2)
        if of() != ["second", "first", "second"]:
            verdict(False, f"after east came back {of()}, conflicts {listed(bob)}")
    c.up()
verdict(True, "no landed change left the tree")
