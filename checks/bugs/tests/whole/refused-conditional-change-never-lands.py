"""A change that was told "not saved", because its condition had failed, does not land later.

Three nodes. Ada reads the tree, and Bob then changes `src/flag`. Ada's node freezes. She lands an edit with
`if_unchanged`: her client sends it to the frozen node, and then to another, which says that the condition has failed and
that nothing is saved. She gives the edit up. Bob undoes his change. The frozen node wakes, and reads her first copy.

Wrong: the condition holds again, so that node lands the edit which Ada was told is not saved.
Right: it never lands. Or else Ada is not told "not saved" while a copy may still land.
CONTROL=1 leaves out the freeze.
"""

# Known issue: An `if_unchanged` change reported as not saved can still land later if a frozen node wakes and the condition holds again. [wrong answer]

from storelab import *

c = Cluster()
bob = c.client("bob", "west-1")
bob.land(ogv.create("src/flag", "off\n"), ogv.create("src/main", "old\n"), message="start")
ada = c.client("ada", "east-1", timeout=10)
tree = ada.at(ada.latest())
edit = tree.read("src/main").write("ada\n")
bobs = bob.land(bob.read("src/flag").write("on\n"), message="on")

CONTROL or signal_nodes(signal.SIGSTOP, {"pid": c.process["east-1"].pid})
try:
    told = ada.land(edit, message="ada", if_unchanged=tree.token, within=["src"])
except ogv.Error as error:
    verdict(error.retryable, f"Ada was told {error.code}")
told.saved and unset(f"the condition did not fail: {told}")
bob.undo(bobs.op)
time.sleep(3)
bob.latest()
[bob.read(f"src/{it}").text for it in ("flag", "main")] == ["off\n", "old\n"] or unset("the undo failed")
c.signal(signal.SIGCONT, "east-1")

text = lambda: bob.at(bob.latest()).read("src/main").text
until(lambda: text() != "old\n", 8)
changed = [it.path for it in told.files]
verdict(text() == "old\n", f"Ada was told saved={told.saved}, as {changed} had changed; src/main is {text()!r}")
