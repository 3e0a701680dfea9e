# Input: one of three nodes is dead from the start. Ada's link is too slow for a land, which is not confirmed and reaches no node. Her key expires and is renewed.
# Without the fix: every `ogv land` and `ogv sync` fails while the first node is down, though it died before the change was signed. Right: they succeed. CONTROL=1 starts that node.
from storelab import *

c = Cluster(proxied=True)
admin = ogv.connect(c.url())
admin.land(ogv.create("LOG", "old\n"), message="start")
c.kill("north-1")
c.key("ada", "--expires", "12s")
ends = time.time() + 12
cli("clone", c.url(), "w", who="ada")
put("w/LOG", "old\n" + "".join(os.urandom(30).hex() + "\n" for _ in range(5000)))
do = lambda *what: run(*what, "--timeout", 5, who="ada", cwd=ROOT / "w")
c.wires.rate |= {("client", it): 10000 for it in c.names}
"not_confirmed" in str(first := do("land", "-m", "once")) or unset(first)
for source, _, *pipes in list(c.wires.open):
    source == "client" and [c.wires.loop.call_soon_threadsafe(it.transport.abort) for it in pipes]
time.sleep(max(0, ends + 1 - time.time()))
c.wires.rate.clear()
renew_key("ada", "--url", c.url())
CONTROL and (c.start("north-1"), c.wait_ready())
is_landed = until(lambda: not do("land", "-m", "once")[0], 25, 1)
verdict(is_landed, do("land", "-m", "once"), do("sync"), len(admin.at(admin.latest()).read("LOG").text))
