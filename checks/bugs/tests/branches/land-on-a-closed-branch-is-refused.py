"""Bob's program reads a file on a branch. Ada closes the branch. Five seconds later, on the same node, Bob lands his edit.
Wrong: it lands, and the closed branch is open again, with his edit and without the work that he had built on. Right: "a land on it is refused".
`CONTROL=1` lets Bob call `latest` before he lands."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"caller": "old\n"})
ada = c.client("ada")
ada.start_branch("b")
ada.on("b").land(ogv.create("library", "new\n"), message="Add a library")
bob = c.client("bob").on("b")
caller = bob.read("caller")
ada.close_branch("b")
time.sleep(5)

CONTROL and bob.latest()
try:
    told = f"held: {bob.land(caller.replace('old', 'uses the library'), message='Use it').held}"
except ogv.Error as refusal:
    told = f"refused: {refusal}"
now = cli("branch", "b")
verdict(now["status"] == "closed", f"{told}; the branch is {now['status']}, with {[it['path'] for it in now['files']]}")
