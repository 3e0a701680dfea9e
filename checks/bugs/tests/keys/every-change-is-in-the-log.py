"""Input: an agent saves an empty `Part`. It then publishes a claim that removes the admin's line, and names that part as its `first` attempt.
The bug was: the line is gone, with no conflict, and `ogv log`, `log --author` and `log --from` list nothing by the agent. Only `log PATH` does.
Right: the claim is refused, since `first` is no first attempt; or the log lists it."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent")
file = (admin.save(edits(create("job", "check\nrun\n"))), 0)
before = admin.call("latest")[1]["token"]
if change := agent.offer(
    claim(content(file, [([(file, 0, 2)], [])]), first=(time.time_ns() // 10**6, agent.save(part())))
):
    agent.offer(step(change, PUBLISH))
by_agent = [
    sum(it["author"] == "agent" for it in cli("log", *filter)["operations"])
    for filter in ([], ["--author", "agent"], ["--from", before])
]
text = admin.tree()["job"]
verdict(
    text == b"check\nrun\n" or all(by_agent),
    f"the file has {text}; the agent's operations in log, log --author and log --from: {by_agent}",
)
