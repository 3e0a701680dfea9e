# Input: Ann and Cy edit a file, and Dan's older delete of it is held. The conflict is read at one token, before and after a later edit of the file.
# Wrong: the two answers list the contenders in different orders. Two nodes that are asked at different moments differ in the same way.
# Right: one answer at one token, as when no later edit lands (CONTROL=1). concepts.md: "the answer is the same on any node, at any time".
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, cy, dan = (cluster.client(name) for name in ("ann", "cy", "dan"))
ann.land(ogv.create("f", "".join(f"{number}\n" for number in range(9))), message="base")
dan.latest()
stale = dan.read("f")
for who, line in ((ann, 1), (cy, 5)):
    time.sleep(1.1)
    who.latest()
    who.land(who.read("f").splice(line, line + 1, "new\n"), message="edit")
held = dan.land(stale.delete(), message="delete")
if not held.held:
    unset("the delete is not held")
ask = lambda: [
    it["author"] for it in cluster.http("dan")("conflict", id=held.conflicts[0], at=held.token)["contenders"]
]
first = ask()
if not CONTROL:
    ann.land(ann.read("f").append("later\n"), message="later")
second = ask()
verdict(first == second, f"at one token: {first}, and then {second}")
