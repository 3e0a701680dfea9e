"""On a branch, Bob signs an edit of a file's first line. Main changes that line, and Ada edits the last line on the branch.
Over two seconds later he sends his.
Wrong: it is refused for "other work in the same place". Right: it is saved and held, and hers stays. CONTROL=1 has her edit another file."""

from desk import *

ada = up()
create(ada, {"f": numbers(50), "g": numbers(50)})
ada.start_branch("b")
bob = agent(ada, "bob")
bob.latest()
hers, his, path = ada.on("b"), bob.on("b"), "g" if CONTROL else "f"
late = his.sign(his.read("f").replace("<0>", "bob"), message="Late")
ada.land(ada.read("f").replace("<0>", "main"), message="Main")
hers.land(hers.read(path).replace("<49>", "ada"), message="Far away")
time.sleep(3.1)
try:
    landed = his.send(late)
except ogv.Error as refusal:
    verdict(False, refusal)
verdict(landed.held and "ada" in tree(hers)[path], landed)
