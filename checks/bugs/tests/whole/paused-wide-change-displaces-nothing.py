"""Input: the node that drives a change to 70 files freezes once the claim is saved. Bob lands an edit of one of the lines, three seconds into the pause.
Eight seconds after that, the node wakes.
Without the fix: it publishes on its old verdict, and Bob's edit is pushed out of the tree.
Right: Lasting. Bob's edit stays."""

from driver import *

c.fill({f"f{n}": "old\n" for n in range(70)})
ann, bob, told = c.client("ann", timeout=60), c.client("bob", "west-1"), []
edits = [file.write("wide\n") for file in ann.read_many([f"f{n}" for n in range(70)])]


def pause():
    time.sleep(0.6)  # It has begun its look.
    c.signal(signal.SIGSTOP, "east-1")
    time.sleep(3)
    file = bob.read("f1")
    told.append(
        file.text == "old\n" and not bob.land(file.write("bob\n"), message="lands during the pause").held
    )
    time.sleep(8)
    c.signal(signal.SIGCONT, "east-1")


pausing = once_saved(bob, pause)
landed = ann.land(*edits, message="wide")
pausing.join()
told == [True] or unset("the wide change was published before the pause")
verdict(landed.held and tree(bob)["f1"] == "bob\n", f"f1 is {tree(bob)['f1']!r}, conflicts {listed(bob)}")
