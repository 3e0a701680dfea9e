"""Ann's edit of `retries` is held. Bob decides by a merge of the whole file, in which he leaves his own `retries` as it is, and also
mends a typo ten lines below. His result says that Ann's line is dropped. Ann asks for the outcome, with Python's `wait` and over HTTP.

Wrong: both say `held: false`, with no reason, just as if her edit had been kept. Any new line of a decision, anywhere in the file,
counts as a merge of every edit that it settles. None of her text is in the tree, and nothing at its place has changed.
Right: `wait` gives an outcome "which is `held` if it was dropped" (python.md).
CONTROL=1: he leaves the typo.
"""

# Known issue: Python's `wait` and HTTP report an edit dropped by a whole-file merge as landed if that merge also changed an unrelated line. [wrong answer]

from desk import *

bob = up()
ann, web = agent(bob, "ann"), Http()
ann.observe(create(bob, {"limits": "retries = 3\n" + numbers(10) + "# teh end\n"}).token)
file = ann.read("limits")
bob.land(bob.read("limits").replace("retries = 3", "retries = 5"), message="Retry more")
landed = ann.land(file.replace("retries = 3", "retries = 0"), message="Stop retrying")
need(landed.held, "it is not held")

bob.latest()
conflict = bob.conflict(landed.conflicts[0])
decided = bob.decide(conflict, content=conflict.text if CONTROL else conflict.text.replace("teh", "the"))
need(decided.saved and tree(ann)["limits"].startswith("retries = 5\n<0>\n"), "the decision did not leave Bob's line")
held = {"wait": ann.wait(landed, timeout=30).held, "http": web("outcome", id=landed.op, after=bob.token)[1]["held"]}
verdict(all(held.values()), "the decision has dropped", [(it.author, it.lines) for it in decided.dropped], "and `held` is", held)
