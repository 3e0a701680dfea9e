"""Input: `.ogvrules` gets one line of 455 bytes, whose glob has 90 nested braces. Later two edits collide in another file.
The bug was: every node reads the rules when a conflict opens, panics in `Glob::compile_matcher`, and aborts. It does so again after each restart.
Right: the line is skipped as "no rule", as other bad lines are, and the nodes stay up."""

from guards import *

cluster = Cluster(3)
agent = cluster.key("agent", "--agent")
file = (agent.save(edits(create("f", "one\n"))), 0)
agent.save(edits(create(".ogvrules", "{a,b" * 90 + "}" * 90 + "=all\n")))
time.sleep(2.5)
for text in ("two\n", "three\n"):
    agent.offer(edits(content(file, [([(file, 0, 2)], [text])])))
living = []
for _ in range(3):
    time.sleep(4)
    living.append(cluster.living())
    cluster.up()
verdict(
    living == [3, 3, 3],
    f"nodes that answer, at first and after each of two restarts: {living}. {cluster.last_words()}",
)
