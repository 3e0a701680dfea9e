# Input: Ada and Cy edit two lines of a file, and Bob's stale edit of Ada's is held. An unrelated pack is lost, and `accept-loss` saves all that again. Bob decides with a merge made from his own version.
# Without the fix: it lands, and takes Cy's line out. Right: that line stays. CONTROL=1 loses nothing.
from rescue import *

serve("ada", "bob", "cy")
log, text = log_of(land_unrelated), numbers(12)
who("ada").land(ogv.create("f", text), message="start")
time.sleep(1.2)
bob = who("bob")
stale = bob.read("f")
who("ada").land(who("ada").read("f").replace("<1>", "ada"), message="ada")
who("cy").land(who("cy").read("f").replace("<9>\n", "<9>\ncy's landed line\n"), message="cy")
time.sleep(2.5)
bob.land(stale.replace("<1>", "bob"), message="bob").held or unset("not held")
if not CONTROL:
    damage(log)
    if server.admin("accept-loss", "--yes")[0]:
        server.kill(), server.start(), cli("cluster", "accept-loss", server.dir, "--yes")
"cy's" in cli("cat", "f")["text"] or unset("no line of cy's")
(conflict,) = cli("conflicts", who="bob")["conflicts"]
put("merged", text.replace("<1>", "ada and bob"))
answer = run("decide", conflict["id"], "--file", "merged", who="bob")
now = cli("cat", "f")["text"]
verdict("cy's" in now, answer, repr(now))
