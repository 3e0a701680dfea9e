"""Ann raises two counters in one change, with `remake`. Bob raises the first of them before her, and again during each of her
first five remakes. Then he stops.

Wrong: her function is called four times, and the change is then held. The fifth attempt is sent with nothing to remake it from.
Right: "The change then lands whole, unless others keep changing its files for 24 attempts" (conflicts.md).
CONTROL=1: he does so during her first two remakes.
"""

# Known issue: A small change landed with `remake` can be held after five contested attempts instead of the documented 24. [broken promise]

from desk import *

ann = up()
bob = agent(ann, "bob")
create(ann, {"a": "0\n", "b": "0\n"})
count = lambda file: file.write(f"{int(file.text) + 1}\n")
calls = []


def bob_counts():
    bob.latest()
    bob.land(count(bob.read("a")), message="Bob")


def remake(file):
    calls.append(file.text)
    if len(calls) <= (2 if CONTROL else 5):
        time.sleep(0.7)  # A quicker remake may displace his edit.
        bob_counts()
    return count(file)


edits = [count(file) for file in ann.read_many(["a", "b"])]
bob_counts()
landed = ann.land(*edits, message="Ann", remake=remake)
verdict(landed.held is False, f"held={landed.held} after {len(calls)} remakes;", tree(ann))
