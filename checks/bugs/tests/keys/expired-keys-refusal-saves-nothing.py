# Input: just before her key ends, Ada sends one append to east, which has just been cut off from the other nodes. She reaches another node only after that end. East comes back.
# Without the fix: she is refused with `forbidden`, and the change is in the tree. Right: it lands or is "not confirmed", or a refusal saves nothing. CONTROL=1 has a key that lasts.
from storelab import *

c = Cluster(proxied=True)
admin, others = ogv.connect(c.url("west-1")), ("west-1", "north-1")
admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
key, ends = c.key("ada", "--expires", "1h" if CONTROL else "15s"), time.time() + 15
ada = c.client("ada")
edit = ada.read("LOG").append("ada\n")
time.time() < ends - 2 or unset("the machine is too slow")
time.sleep(ends - 1.5 - time.time())
cut = {pair for other in others for pair in (("east-1", other), (other, "east-1"))}
slow = {("client", other) for other in others}
c.wires.blocked |= cut | slow
threading.Timer(2, c.wires.blocked.difference_update, [slow]).start()
try:
    ada.land(edit, message="once")
    verdict(True, "it landed")
except ogv.Error as error:
    error.retryable and verdict(True, error)
    c.wires.blocked.clear()
    has_landed = until(lambda: "ada" in admin.at(admin.latest()).read("LOG").text, 8)
    verdict(not has_landed, f"refused with {error.code}: {error}; in the tree: {has_landed}")
