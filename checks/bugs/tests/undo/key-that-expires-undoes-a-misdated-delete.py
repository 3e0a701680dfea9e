"""A delete is stored with a stamp that is a day ahead. An agent whose key has eight hours left undoes it, undoes that, and
undoes that in turn.
Wrong: the undo takes a stamp after the delete's, and is refused because the agent's key "has expired". So is each repeat.
Right: the file comes back, goes, and comes back. CONTROL=1 leaves the clock alone.
"""

from clocklab import *

c = lone_node("+0")
ada = c.client("ada")
ada.land(ogv.create("f", "old\n"), message="Start")
op = misdated(ada, "+1d", lambda: ada.read("f").delete())
c.key("bot", "--expires", "8h")
for wanted in ["old\n"], [], ["old\n"]:
    status, answer = run("undo", op, "--url", c.url(), who="bot")
    ada.latest()
    texts = [ada.read(it.path).text for it in ada.ls()]
    if status != 0 or texts != wanted:
        break
    op = answer["op"]
verdict(status == 0 and texts == wanted, answer, texts)
