"""Al removes a line. Bob's edit of it is held, so Al hears `contested`, and waits. Ada keeps Bob's side, and the line is back.
Wrong: `wait` says that nothing of Al's change is out of the tree, and no notice comes. It looks just as if he had won.
Right: either tells him. `held` is "whether any of it is out of the tree", and a keep "drops the others" (python.md).
With CONTROL=1 Al rewrites the line.
"""

from desk import *

ada = up()
create(ada, {"f": "1\ndebug = 1\n3\n"})
al, bob = agent(ada, "al"), agent(ada, "bob")
stale = bob.read("f").replace("debug = 1", "debug = 2")
first, second = in_one_second(
    lambda: al.sign(al.read("f").replace("debug = 1\n", "debug = 0\n" if CONTROL else ""), message="No debugging"),
    lambda: bob.sign(stale, message="More of it"),
)
landed = al.send(first)
need(bob.send(second).held, "Bob's edit is not held")
since = ada.latest()
ada.decide(ada.conflicts()[0], keep="bob")
need("debug = 2" in tree(al)["f"], "Bob's side is not kept")

outcome = al.wait(landed, timeout=60)
notices = [it.happened for update in al.watch(mine=True, after=since, timeout=0) for it in update.notices]
verdict(outcome.held or notices, "held:", outcome.held, outcome.files, "notices:", notices)
