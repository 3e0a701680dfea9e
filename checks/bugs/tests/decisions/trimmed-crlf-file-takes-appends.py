# Input: a file with CRLF endings. Ann lands `text.rstrip("\n")`, which leaves its last line ending in "\r". Bob then appends a line.
# Wrong: the node refuses Bob's append for good: forbidden, "lines are credited to the edit …, which did not write them".
# Right: the append lands, as it does with LF endings (CONTROL=1). Bob made no credit: the client did, and the node refuses its own client's.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, bob = cluster.client("ann"), cluster.client("bob")
ending = "\n" if CONTROL else "\r\n"
ann.land(ogv.create("list.txt", f"one{ending}two{ending}"), message="base")
file = ann.read("list.txt")
ann.land(file.write(file.text.rstrip("\n")), message="Trim the end")
bob.latest()
try:
    bob.land(bob.read("list.txt").append(f"three{ending}"), message="Add a line")
except ogv.Error as error:
    verdict(False, f"{error.code}, retryable: {error.retryable}: {error}")
verdict(bob.read("list.txt").text.split() == ["one", "two", "three"], repr(bob.read("list.txt").text))
