# Input: regional placement, and every node is sound and connected. East's answers stop reaching Ada just as she lands with `if_unchanged`, and she reaches the others 1.5 s later. Nobody changes anything.
# Without the fix: east has saved the claim, so the other regions refuse its Publish, and a conditional claim is never listed again. No send is ever confirmed.
# Right: it lands through another region, as in 0.2. CONTROL=1 lands with no condition.
from storelab import *

c = Cluster(placement="regional", proxied=True)
admin = c.client("founder", "west-1")
admin.land(ogv.create("a", "old\n"), ogv.create("b", "old\n"), message="start")
ada = c.client("ada", timeout=15)
tested = ada.latest()
edits = [ada.read(path).write("ada\n") for path in "ab"]
ada.land(ogv.create("elsewhere", ""), message="at home")
others = {("client", "west-1"), ("client", "north-1")}
c.wires.blocked |= others | {("east-1", "client")}
threading.Timer(1.5, lambda: c.wires.blocked.difference_update(others)).start()
condition = {} if CONTROL else {"if_unchanged": tested, "within": ["a", "b"]}
told, send = [], lambda: ada.land(*edits, message="tested", **condition)
for _ in range(3):
    try:
        told.append(landed := send())
        verdict(landed.saved and not landed.held and len(told) == 1, round(time.time() - BEGAN), "s:", told)
    except ogv.NotConfirmed as error:
        told.append(error)
        send = lambda change=error.change: ada.send(change)
verdict(False, told)
