# Input: just before Ada's grant ends, her `ogv land` goes to east, which has just been cut off, and is not confirmed. Her key is renewed.
# She runs `ogv land` again until it succeeds, as its errors say. East comes back.
# Without the fix: her line is there twice. Right: it is there once. CONTROL=1 has an old grant that lasts.
from storelab import *

c = Cluster(proxied=True)
admin, others = ogv.connect(c.url("west-1")), ("west-1", "north-1")
admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
c.key("ada", "--expires", "1h" if CONTROL else "10s")
ends = time.time() + 10
cli("clone", ",".join(map(c.url, c.names)), "w", who="ada")
put("w/LOG", "old\nada\n")
land = lambda seconds: run("land", "-m", "once", "--timeout", seconds, who="ada", cwd=ROOT / "w")
# East takes the write and cannot pass it on. Ada reaches only east for now.
c.wires.blocked |= {
    pair for other in others for pair in (("east-1", other), (other, "east-1"), ("client", other))
}
first = land(6)
"not_confirmed" in str(first) or unset(first)
c.wires.blocked -= {("client", other) for other in others}
c.wires.blocked.add(("client", "east-1"))
time.sleep(max(0, ends + 1 - time.time()))
renew_key("ada", "--url", c.url("west-1"))
told = []
for _ in range(4):
    told.append(land(15))
    if not told[-1][0]:
        break
c.wires.blocked.clear()
text = lambda: admin.at(admin.latest()).read("LOG").text
until(lambda: "ada" in text(), 60) or unset("east did not save it")
told.append(land(15))
told[-1][0] and verdict(False, told)
until(lambda: text() != "old\nada\n", 12)
copies = [it.op[:12] for it in admin.log() if it.message == "once"]
verdict(text() == "old\nada\n" and len(copies) == 1, f"the log has {copies};", repr(text()), told)
