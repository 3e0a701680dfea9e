"""A program posts a new file just as its node is cut off, and is told that it is not confirmed. It posts the same operation in
another region, where it lands. A reader takes a token that has it. The cut heals, and the first copy is saved too.
Wrong: the log since that token lists the operation again. Right: it lists only what that cut lacks.
The scene is played from each region in turn. CONTROL=1 does not post the first copy."""

from storelab import *

c = Cluster(proxied=True)
repeated = []
for cut_off, other in zip(c.names, c.names[1:] + c.names[:1], strict=True):
    first, second, ada = Http(c, "bot", cut_off), Http(c, "bot", other), c.client("ada", other)
    first("latest")
    post = {"operations": first.draft(create=[{"path": cut_off, "text": "text\n"}], message=cut_off)}
    c.wires.blocked |= {(cut_off, node) for node in c.names if node != cut_off}
    CONTROL or "error" in first("operations", post) or unset(f"{cut_off} took a write")
    until(lambda: "error" not in second("operations", post), 30) or unset(f"{other} took no write")
    since = ada.latest()
    cut_off in [it.message for it in ada.at(since).log()] or unset("the token lacks the edit")
    c.wires.blocked.clear()
    CONTROL or until(lambda: ada.latest() != since, 30) or unset("the first copy was not saved")
    until_healed(ada)
    repeated += [it.message for it in ada.log(since=since) if it.message == cut_off]
verdict(not repeated, "listed again:", repeated)
