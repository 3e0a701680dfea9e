"""Input: the node that drives a change to 70 files freezes once the claim is saved. Bob lands an edit of one of the lines, three seconds into the pause.
While the witnesses are voiding the change that edit is held, and he tries the next file, until ten seconds into the pause.
Eight seconds after one has landed, the node wakes.
Without the fix: it publishes on its old verdict, and Bob's edit is pushed out of the tree.
Right: Lasting. Bob's edit stays."""

from clusterlab import *

c = far_regions()
c.fill({f"f{n}": "old\n" for n in range(70)})
ann, bob, told = c.client("ann", timeout=60), c.client("bob", "west-1"), []
edits = [file.write("wide\n") for file in ann.read_many([f"f{n}" for n in range(70)])]


def pause():
    # The vote that is its look is on its way to it.
    c.signal(signal.SIGSTOP, "east-1")
    due = time.monotonic() + 10
    time.sleep(3)
    for name in (f"f{n}" for n in range(1, 70)):
        if (file := bob.read(name)).text != "old\n":
            break
        is_due = time.monotonic() > due
        if not bob.land(file.write("bob\n"), message="lands during the pause").held:
            told.append(name)
            break
        is_due and verdict(False, f"a frozen driver's claim still holds edits: {listed(bob)}")
    time.sleep(8)
    c.signal(signal.SIGCONT, "east-1")


pausing = once_saved(bob, pause)
landed = ann.land(*edits, message="wide")
pausing.join()
told or unset("the wide change was published before the pause")
text = tree(bob)[told[0]]
verdict(landed.held and text == "bob\n", f"{told[0]} is {text!r}, conflicts {listed(bob)}")
