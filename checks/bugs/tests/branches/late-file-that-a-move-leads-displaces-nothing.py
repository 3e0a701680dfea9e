"""On a branch, Bob signs a new `src/n`. Ada moves `src` to `lib`, and lands `lib/n`. Over two seconds later he sends his.
Wrong: it follows the move, takes `lib/n`, and pushes her file into a conflict. Right: hers stays, and his is refused or held.
CONTROL=1 has him sign `lib/n`.
"""

from desk import *

ada = up()
create(ada, {"src/a": "a\n"})
ada.start_branch("b")
bob = agent(ada, "bob")
bob.latest()
hers, his = ada.on("b"), bob.on("b")
late = his.sign(ogv.create("lib/n" if CONTROL else "src/n", "bob\n"), message="Late")
hers.land(ogv.move_directory("src", "lib"), message="Move")
create(hers, {"lib/n": "ada\n"})
time.sleep(3.1)
with contextlib.suppress(ogv.Error):
    his.send(late)
verdict(tree(hers).get("lib/n") == "ada\n", tree(hers))
