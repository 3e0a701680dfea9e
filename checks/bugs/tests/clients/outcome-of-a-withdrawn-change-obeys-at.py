# Known issue: If you ask `/v1/outcome` about a withdrawn change at a token, it also names files that changed after that token. Go by the first answer. [wrong answer]
"""Harm: wrong answer (a small one). A read at an exact token tells of work that came after that token.

Promise: "Exactly at a cut ... The answer is the same on any node, at any time" (docs/concepts.md), and for `/v1/outcome`,
"The answer has exactly its operations" (docs/openapi.json).

Steps: Ann posts a change with `if_unchanged` on `src`, after Bob has edited one of its files. It is saved and withdrawn.
She asks `/v1/outcome` for it, `at` a token. Bob then edits another file of `src`, and moves the first. She asks again, at the same token.
Wrong: the second answer lists other files, under paths that the cut does not have, and its token is a later one.
Right: the same answer twice, or a refusal. CONTROL=1: Bob does nothing in between.

Cause: `with_condition` and `changed_within` (repo/src/landing) and `unsaved_beside` read through `live()`, also for an exact client.
The fix of `http-outcome-obeys-at.py` covered only changes that are not withdrawn.
"""

from desk import *

repo = up()
create(repo, {"src/api": "v1\n", "src/use": "old\n", "src/other": "one\n"})
bob, http, tested = agent(repo, "bob"), Http(), repo.latest()
change = [{"path": "src/use", "at": tested, "text": "new\n"}]
wish = {"message": "Use", "change": change, "if_unchanged": {"since": tested, "paths": ["src"]}}
_, draft = http("drafts", wish)
bob.land(bob.read("src/use").write("bob\n"), message="Edit")
http("operations", {"operations": http.sign(draft), "outcome": True})
cut = repo.latest()
first = http("outcome", id=draft["op"], at=cut)
need(first[0] == 400 or first[0] == 200 and not first[1]["saved"], f"it is not withdrawn: {first}")

if not CONTROL:
    bob.land(bob.read("src/other").write("two\n"), message="Later")
    bob.land(bob.read("src/use").move("src/moved"), message="Later still")
repo.latest()
second = http("outcome", id=draft["op"], at=cut)

paths = lambda answer: (answer[0], sorted(it["path"] for it in answer[1].get("files", [])))
verdict(paths(first) == paths(second), f"at one token, first {paths(first)} and then {paths(second)}")
