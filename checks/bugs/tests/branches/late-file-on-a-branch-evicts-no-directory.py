"""A new file on a branch that is sent over two seconds late displaces no newer files beneath its path.

One node. Bob signs the new file `tools` for a branch. Ada lands `tools/a` and `tools/b` there. Three seconds later Bob's
work is sent.

Wrong: it is taken, and both of Ada's files leave the branch's tree.
Right: hers stay, and his is refused or held.
CONTROL=1 has Bob sign `tools/a` instead.
"""

from desk import *

ada = up()
create(ada, {"f": "old\n"})
ada.start_branch("b")
agent(ada, "bob")
bob = Caller(os.environ["OGV_URL"], ROOT / "c/ca.pem", ROOT / "bob.key")
wish = {"message": "Bob", "create": [{"path": "tools/a" if CONTROL else "tools", "text": "bob\n"}]}
draft = bob.answer("drafts", wish, branch="b", after=ada.latest())
post = {"operations": bob.signed(draft.get("operations") or unset(draft))}

branch = ada.on("b")
branch.land(ogv.create("other", "other\n"), message="So that her files are laid after his")
create(branch, {"tools/a": "ada\n", "tools/b": "ada\n"})
before = tree(branch)
time.sleep(3)
told = bob.answer("operations", post).get("error", {}).get("message", "saved")
verdict(tree(branch) == before, f"Bob was told: {told}; the branch had {before}, and has {tree(branch)}")
