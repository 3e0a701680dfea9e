# Input: one rewrite of a block of 100 KB lands, and 300 rival rewrites are held. A third agent adds a line after the block. A held one is kept.
# Wrong: the third agent's line is taken out too. The rival's side did not fit in the read, so all that stands there is taken for the rival's.
# Right: "Lines that others have added beside them stay" (conflicts.md). With 20 held rewrites it stays.
from stress import *

up()
repo = ogv.connect()
block = lambda name: "".join(f"{name} {n:094d}\n" for n in range(1000))
repo.land(ogv.create("table", f"head\n{block('old')}tail\n"), message="Add")
late, third = agent(repo, "late"), agent(repo, "third")
old = late.read("table")
repo.land(repo.read("table").splice(1, 1001, block("first")), message="Regenerate")
third.latest()
third.land(third.read("table").splice(1001, 1001, "added beside\n"), message="Add a line")
time.sleep(1)
held = [late.land(old.splice(1, 1001, block(n)), message="Regenerate") for n in range(20 if CONTROL else 300)]
assert all(it.held for it in held)
result = late.decide(late.conflicts()[0], keep=held[5].op)
removed = [(it.author, it.lines) for it in result.removed]
verdict(late.read("table").text == f"head\n{block(5)}added beside\ntail\n", f"removed {removed}")
