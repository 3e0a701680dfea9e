"""A watcher is told of an approval once, although work has raced the merge and opened the branch again.

Promise (docs/branches.md, "Watching a branch"): a watch goes on after a token "with no gap and no repeat".

Steps: three regions, and no fault. Ada approves Bob's branch, and a bot hears that. Bob submits it, just as Eve lands more on it
in another region, which she signed before the approval. The branch stays open with Eve's work, as it should, and the bot goes on from its token.
CONTROL=1 leaves Eve's land out.
"""

from clusterlab import *

c = Cluster("--round-trips", "200,200,200")
ada, bob, bot, eve = c.client("ada"), c.client("bob"), c.client("bot"), c.client("eve", "west-1")


def news(name, token):
    bot.latest()
    updates = list(bot.watch(branch=name, after=token, timeout=0))
    return updates[-1].token, [(it.event, it.op[:8]) for update in updates for it in update.branches]


for n in range(8):
    name, token = f"fix{n}", bot.latest()
    bob.start_branch(name), bob.on(name).land(ogv.create(f"bob{n}", "x\n"), message="Fix")
    eve.observe(bob.token)
    more = eve.on(name).sign(ogv.create(f"eve{n}", "x\n"), message="More")
    ada.observe(bob.token), ada.approve(name)
    token, heard = news(name, token)
    bob.observe(ada.token)
    with ThreadPoolExecutor(1) as pool:
        submit = pool.submit(bob.submit, name)
        time.sleep(0.03 * n)
        with contextlib.suppress(ogv.Error):
            CONTROL or eve.on(name).send(more)
    heard += news(name, token)[1]
    events = [event for event, _ in heard]
    if "merged" in events and (CONTROL or events[-1] != "merged"):
        verdict(events.count("approved") == 1, heard)
unset("no land raced a merge")
