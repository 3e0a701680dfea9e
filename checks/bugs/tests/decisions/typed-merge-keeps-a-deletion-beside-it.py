# Input: Ada's held edit changes a contested line, and also deletes `debug = true` two lines below. The decider's old and new change the contested line and the one after it.
# Wrong: the conflict closes, and `debug = true` stays. `left` is empty, and `dropped` is the same as when the deletion is kept.
# Right: the decision "keeps what the held edits do elsewhere" (python.md), or lists what it had to leave. CONTROL=1 has one more line before `debug`.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"f": "limit = 3\nburst = 3\n" + ("port = 1\n" if CONTROL else "") + "debug = true\nend\n"})
bob.latest()
file = repo.read("f")
assert not bob.land(bob.read("f").replace("limit = 3", "limit = 4"), message="Four").held
assert repo.land(
    file.replace("limit = 3", "limit = 5"), file.replace("debug = true\n", ""), message="Five"
).held
[conflict] = repo.conflicts()
result = repo.decide(conflict, replace=("limit = 4\nburst = 3", "limit = 6\nburst = 6"))
assert result.saved and not result.held
text = tree(repo)["f"]
verdict(
    "debug" not in text or result.left or repo.conflicts(),
    repr(text),
    "left:",
    result.left,
    "dropped:",
    [(it.author, it.lines) for it in result.dropped],
)
