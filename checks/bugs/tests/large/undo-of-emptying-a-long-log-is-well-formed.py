# Input: a log has grown to 9 MB by appends. Ann empties it by mistake, and undoes that.
# Wrong: the undo is saved as a malformed edit, which can only be dropped. The result blames "someone else", and the lines do not come back.
# Right: the lines come back, as with 6 MB (CONTROL=1), or the undo is refused with the true reason and saves nothing.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann = cluster.client("ann")
blocks = [
    "".join(f"{block} {number:0997}\n" for number in range(3000)) for block in range(2 if CONTROL else 3)
]
ann.land(ogv.create("log", blocks[0]), message="base")
for block in blocks[1:]:
    ann.land(ann.read("log").append(block), message="more")
mistake = ann.land(ann.read("log").write(""), message="A mistake")
try:
    undone = ann.undo(mistake.op)
except ogv.Error as error:
    verdict(not ann.conflicts(), error)
held = [[it.proposes for it in conflict.contenders] for conflict in ann.conflicts()]
verdict(
    ann.read("log").text == "".join(blocks),
    f"{[(it.fate, it.reason) for it in undone.files]}; conflicts: {held}",
)
