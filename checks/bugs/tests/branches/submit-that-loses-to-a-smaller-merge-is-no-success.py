"""A submit that succeeds has given main all of the state that it named.

One node. Ada and Bob work on one branch at once, and Bob's work is laid before hers. Ada signs a submit that lacks his.
Bob looks at the branch, which has both, and submits that state. Ada's merge gets there first.

Wrong: Bob's submit succeeds, with Ada's merge as its result. Main lacks his file, which the state had. Only `left` has a
word of it, as work that has "landed meanwhile".
Right: main has his file, or his submit fails and says that the branch has changed.
CONTROL=1 has Bob sign his work after Ada's.
"""

from desk import *
from wires import delayed, thread

ada = up()
create(ada, {"f": "old\n"})
ada.start_branch("b")
url = os.environ["OGV_URL"]
bob = agent(ada, "bob", delayed(url, 0.5), timeout=120)
agent(ada, "merger")


def drafted(who, **wish):
    """What posts it."""
    caller = Caller(url, ROOT / "c/ca.pem", ROOT / f"{who}.key")
    draft = caller.answer("drafts", {"message": who, **wish}, branch="b", after=ada.latest())
    post = {"operations": caller.signed(draft.get("operations") or unset(draft))}
    return lambda: "error" in (answer := caller.answer("operations", post)) and print(answer)


bobs_work = lambda: drafted("bob", create=[{"path": "bob", "text": "bob\n"}])
early = bobs_work()
create(ada.on("b"), {"ada 1": "ada\n"}), create(ada.on("b"), {"ada 2": "ada\n"})
adas_merge = drafted("merger", act={"submit": {}})
(bobs_work() if CONTROL else early)()

bob.latest()
seen, before = bob.branch("b"), ada.latest()
"bob" in [it.path for it in seen.files] or unset("the branch lacks Bob's work")
# A submit saves its parts first, and its claim a round trip later.
thread(lambda: until(lambda: ada.latest() != before, 120, 0.01) and adas_merge())
try:
    told = bob.submit(seen)
except ogv.Error as error:
    verdict(True, f"Bob was told: {error.message}")
files = sorted(tree(ada))
verdict("bob" in files or not told.saved, f"Bob was told saved={told.saved}, held={told.held}; main has {files};", told.left)
