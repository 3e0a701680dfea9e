"""A large edit that waits behind other people's uploads pushes out no edit that has long landed.

Three regions, 60, 100 and 150 ms apart, and no fault. 24 programs land binaries of 12 MiB in east. Ada posts a rewrite of
a lock file of 200 KB there. Two seconds later Bob edits one line of that file, and is told that it landed.
Ada has seen one more edit of another line than he has, so her edit outranks his.

Wrong: east checks Ada's edit at once, and then queues it for seconds behind the uploads. It is saved with no new check, and
displaces Bob's edit for good, over 3 s after that landed.
Right: Bob's line stays in the tree and Ada's edit is held, or her edit lands within about two seconds of his.
CONTROL=1 has Ada post only after Bob's edit has landed.
"""

# Known issue: A large edit queued behind other uploads can permanently displace someone else's edit that landed seconds earlier. [broken promise]

from clusterlab import *

c = Cluster("--round-trips", "60,100,150")
lock = lambda version: "".join(f"package-{n} = {version} {'0' * 80}\n" for n in range(2000))
founder = c.fill({"lock": lock(1)})
ada, bob = c.http("ada"), c.client("bob", "west-1")
seen = bob.read("lock")
founder.land(founder.read("lock").splice(1000, 1001, "an earlier edit\n"), message="earlier")
uploaders = [c.client(f"uploader{n}", timeout=100) for n in range(24)]
time.sleep(3)  # Until the nodes have measured their distances.
post, answers = ada.draft({"lock": lock(2)}), []

for n, repo in enumerate(uploaders):
    edit = ogv.create(f"assets/{n}", os.urandom(12 << 20))
    threading.Thread(target=repo.land, args=[edit], kwargs={"message": "upload"}, daemon=True).start()
time.sleep(1.5)
posting = threading.Thread(target=lambda: answers.append(ada("operations", post, 90)), daemon=True)
CONTROL or posting.start()
time.sleep(2)  # East may first wait for memory, and checks her edit only then.
if bob.land(seen.splice(5, 6, "bob\n"), message="bob").held:
    verdict(True, "Ada's edit landed first")
landed = stood = time.monotonic()
CONTROL and posting.start()


def has_bob():
    global stood
    asked = time.monotonic()
    if found := "bob\n" in bob.at(bob.latest()).read("lock").text:
        stood = asked
    return found


until(lambda: not has_bob() or answers, 90)
posting.join()
time.sleep(3)  # A node may put an edit back after a round trip.
stays = has_bob()
verdict(
    stays or stood - landed < 3,
    f"Bob's edit {'stays' if stays else f'was in the tree for {stood - landed:.1f} s, and is out'}; conflicts: {listed(bob)}",
)
