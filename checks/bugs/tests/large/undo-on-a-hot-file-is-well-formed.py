# Input: Ann regenerates a file of 1 MiB, and 70 stale edits of one line are held against her. One of them is kept, and that decision is undone.
# Wrong: the 70 are held again, but the edit that brings Ann's text back is malformed, and can only be dropped. The result blames "someone else".
# Right: Ann's text is back, as with 50 held edits (CONTROL=1). With the brief's 300 agents, a file of 256 KiB is enough.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, bob = cluster.client("ann", timeout=100), cluster.client("bob", timeout=100)
text = lambda who: "".join(f"{who} {number:095}\n" for number in range(2**20 // 100))
ann.land(ogv.create("lock", text("old")), message="base")
time.sleep(1.1)
bob.latest()
stale = bob.read("lock", 5, 9)
ann.land(ann.read("lock").write(text("ann")), message="Regenerate it")
held = [
    bob.land(stale.splice(6, 7, f"bob {number}\n"), message="One line")
    for number in range(50 if CONTROL else 70)
]
(conflict,) = bob.conflicts()
decided = bob.decide(conflict, keep=held[0].op)
if not decided.saved or decided.held:
    unset(decided)
undone = bob.undo(decided.op)
malformed = sum(
    it.proposes == "malformed" for conflict in bob.conflicts() for it in bob.conflict(conflict.id).contenders
)
verdict(
    bob.read("lock").text == text("ann"),
    f"{[(it.fate, it.reason) for it in undone.files]}; malformed contenders: {malformed}",
)
