"""A bot's key is revoked while its second push, plain or forced, is under way.
Wrong: it is told that its branch was merged. Right: the push succeeds, or fails with no such claim. CONTROL=1 revokes the key
before that push."""

import wires
from pushing import *

ada = start({"README": "A shop\n"})
relay = wires.Relay()
for name, options in ("plain", ()), ("forced", ("--amend",)):
    bot = Clone(name, url=relay.url)
    bot.commit({"report.md": "A day's work\n"}), bot.push(f"HEAD:{name}")
    bot.commit({"appendix.md": "More\n"}, *options)
    revoked = []
    revoke = lambda: revoked.append(cli("key", "revoke", name))
    revoke() if CONTROL else relay.between_steps(ada, revoke)
    bot.env |= {"OGV_TIMEOUT": "20", "OGV_HOME": f"{ROOT}/{name}-home"}
    status, said = bot.run("push", "--force", "origin", f"HEAD:{name}")
    need(revoked and "report.md" not in tree(ada), f"the key was not revoked, or main has the work: {said}")
    expect("was merged" not in said, "the branch is", cli("branch", name)["status"], "and the push said:", said)
verdict(True)
