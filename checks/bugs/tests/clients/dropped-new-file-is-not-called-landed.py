"""Ada and Bob both create `notes`. His is held, and he waits for the decision. She drops it.
Wrong: `wait` tells him that it is not held, and `applied`, though the tree has only her file.
Right: its outcome "is `held` if it was dropped" (python.md and http.md).
With CONTROL=1 his change has a second file.
"""

from desk import *

ada = up()
bob = agent(ada, "bob")
paths = ["notes", "more"] if CONTROL else ["notes"]
hers, his = in_one_second(
    lambda: ada.sign(ogv.create("notes", "ada\n"), message="Hers"),
    lambda: bob.sign(*(ogv.create(path, "bob\n") for path in paths), message="His"),
)
ada.send(hers)
landed = bob.send(his)
need(landed.held, "his file is not held")
ada.latest()
ada.decide(ada.conflicts()[0], drop=True)
need(tree(ada) == {"notes": "ada\n"}, "his file is not dropped")

outcome = bob.wait(landed, timeout=60)
over_http = Http()("outcome", id=landed.op, after=ada.token)[1]
verdict(outcome.held and over_http["held"], "held:", outcome.held, over_http["held"], outcome.files)
