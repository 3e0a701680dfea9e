# Input: just before Ada's grant ends, her land goes to east, which has just been cut off, and is not confirmed. She sends the change again, as the error says, and is finally refused: her key has expired.
# So she has it renewed, and makes the change again. East comes back.
# Without the fix: the refused change lands too, and her line is there twice. Right: it is there once. CONTROL=1 renews the key before she sends again.
from storelab import *

c = Cluster(proxied=True)
admin, others = ogv.connect(c.url("west-1")), ("west-1", "north-1")
admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
key, ends = c.key("ada", "--expires", "10s"), time.time() + 10
public = json.loads(Path(key).read_text())["public"]
renew = lambda: cli("key", "grant", public, "--name", "ada", "--expires", "8h", "--url", c.url("west-1"))
ada = ogv.connect(",".join(map(c.url, c.names)), key=key, timeout=6)
change = ada.sign(ada.read("LOG").append("ada\n"), message="once")


def send():
    try:
        return ada.send(change)
    except ogv.Error as error:
        return error


# East takes the write and cannot pass it on. Ada reaches only east for now.
c.wires.blocked |= {pair for it in others for pair in (("east-1", it), (it, "east-1"), ("client", it))}
isinstance(send(), ogv.NotConfirmed) or unset("it was confirmed")
c.wires.blocked.add(("client", "east-1"))
c.wires.blocked -= {("client", other) for other in others}
time.sleep(max(0, ends + 1 - time.time()))
CONTROL and renew()
told = [send() for _ in range(3)]
is_refused = isinstance(told[-1], ogv.Error) and not told[-1].retryable
CONTROL or renew()
if is_refused:
    again = c.client("ada", "west-1")
    again.land(again.read("LOG").append("ada\n"), message="again")
c.wires.blocked.clear()
until(lambda: "once" in [it.message for it in admin.at(admin.latest()).log()], 20) or unset("east lost it")
text = lambda: admin.at(admin.latest()).read("LOG").text
is_refused and until(lambda: text().count("ada") > 1, 12)
verdict(not is_refused, "she was told", repr(told[-1]), "and LOG is", repr(text()))
