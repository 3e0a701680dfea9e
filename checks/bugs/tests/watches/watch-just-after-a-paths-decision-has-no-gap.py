"""Ann polls /v1/watch?mine=true, passing each answer's token on. Between two polls her new file is held, as Bob has taken its path,
and is then dropped. Her next poll comes just after that decision. No node restarts. This is done five times.

Wrong: that poll has no notice, and nor has any later one. A contest over a path that came and went is known only from notices that the node
makes a moment later, and the answer does not wait for them. The same two cuts give `held` and `decided` when they are asked about again.
Right: going on from a token leaves no gap, and an edit "that was held and released between two updates gets both notices".
CONTROL=1: the poll comes a second after the decision.
"""

# Known issue: Polling `/v1/watch` just after a path conflict is decided can permanently miss the notices that your new file was held and dropped. [broken promise, race]

from desk import *

bob = up()
ann = agent(bob, "ann")
web, token, missed = Http(ROOT / "ann.key"), bob.latest(), []
for number in range(5):
    path, since, heard = f"new{number}.py", token, []
    change = ann.sign(ogv.create(path, "ann\n"), message="Ann")
    create(bob, {path: "bob\n"})
    held = ann.send(change)
    need(held.held, "it is not held")
    time.sleep(0.3)
    bob.latest()
    decided = bob.decide(bob.conflict(held.conflicts[0]), drop=True)
    time.sleep(1 if CONTROL else 0)
    for _ in range(3):
        update = web("watch", since=token, mine="true", after=decided.token)[1]
        heard, token = heard + [it["happened"] for it in update["notices"]], update["token"]
        time.sleep(0.5)
    again = [it["happened"] for it in web("watch", since=since, mine="true", at=token)[1]["notices"]]
    missed += [f"{path}: heard {heard}, and asked again {again}"] * ("decided" not in heard)
verdict(not missed, missed)
