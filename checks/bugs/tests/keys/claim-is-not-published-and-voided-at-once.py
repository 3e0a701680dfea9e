"""Input: a key saves a claim, and then posts its `Publish` and its `Void` together.
The bug was: both are saved. Sent one after the other, the second is refused.
Right: at most one is saved."""

from guards import *

cluster = Cluster()
agent = cluster.key("agent", "--agent")
change = agent.save(claim(create("a", "one\n"), create("b", "two\n")))
steps = [agent.sign(step(change, which)) for which in (PUBLISH, VOID)]
answer = agent.post(*steps)
saved = [run("show", each["id"])[0] == 0 for each in steps]
verdict(not all(saved), answer)
