# Input: a text file of 52 MiB. Bob changes one line of it and undoes that. Then he deletes the file and undoes that.
# Wrong: each undo is refused with invalid, "the file was read without its trace". So the deleted file cannot be brought back.
# Right: both undos land and the file is as it was, as with a file of 40 MiB (CONTROL=1). Text of up to 64 MiB is kept as lines.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
bob = cluster.client("bob", timeout=100)
text = "".join(f"{number:0999}\n" for number in range((40 if CONTROL else 52) * 2**20 // 1000))
bob.land(ogv.create("big.txt", text), message="base")
errors = []
for edit in (lambda: bob.read("big.txt", 5, 6).splice(5, 6, "oops\n"), lambda: bob.read("big.txt").delete()):
    landed = bob.land(edit(), message="A mistake")
    try:
        bob.undo(landed.op)
    except ogv.Error as error:
        errors.append(f"{error.code}: {error}")
verdict(not errors and bob.read("big.txt").text == text, errors or "both are undone")
