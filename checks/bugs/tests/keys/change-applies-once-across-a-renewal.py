# Input: Ada's key has been renewed ahead of time. Just before the old grant ends, her running client sends one append to east, which has just been cut off from the other nodes.
# She reaches another node only after that end. East comes back.
# Without the fix: her one call has saved two operations, and the line is there twice. Right: it is there once. CONTROL=1 has an old grant that lasts.
from storelab import *

c = Cluster(proxied=True)
admin, others = ogv.connect(c.url("west-1")), ("west-1", "north-1")
admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
key, ends = c.key("ada", "--expires", "1h" if CONTROL else "15s"), time.time() + 15
ada = c.client("ada", timeout=8)
edit = ada.read("LOG").append("ada\n")
renewal = ("--name", "ada", "--expires", "8h", "--url", c.url())
cli("key", "grant", json.loads(Path(key).read_text())["public"], *renewal)
time.time() < ends - 2 or unset("the machine is too slow")
time.sleep(ends - 1.5 - time.time())
cut = {pair for other in others for pair in (("east-1", other), (other, "east-1"))}
slow = {("client", other) for other in others}
c.wires.blocked |= cut | slow
threading.Timer(2, c.wires.blocked.difference_update, [slow]).start()
try:
    landed = ada.land(edit, message="once")
except ogv.NotConfirmed as unknown:
    c.wires.blocked.clear()
    until(lambda: "ada" in admin.at(admin.latest()).read("LOG").text, 60) or unset("east did not save it")
    landed = ada.send(unknown.change)
c.wires.blocked.clear()
text = lambda: admin.at(admin.latest()).read("LOG").text
until(lambda: text() != "old\nada\n", 8)
copies = [it.op[:12] for it in admin.log() if it.message == "once"]
verdict(
    text() == "old\nada\n" and len(copies) == 1,
    f"landed {landed.op[:12]}; the log has {copies};",
    repr(text()),
)
