# Input: a file gets three versions, seconds apart. A backup of that is imported into an older copy, and read at each operation, and at a time after each.
# Without the fix: the reads give other versions. Right: each gives its own. CONTROL=1 reads the original.
from rescue import *

serve("ada")
cli("bundle", "export", "early.bundle")
who("ada").land(ogv.create("f", "v0\n"), message="v0")
cuts = []
for text in ("v1\n", "v2\n", "v3\n"):
    op = who("ada").land(who("ada").read("f").write(text), message=text).op
    time.sleep(2)
    cuts += [(text, op), (text, time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))]
    time.sleep(2)
if not CONTROL:
    cli("bundle", "export", "late.bundle")
    use_restored("early.bundle")
    cli("bundle", "import", "late.bundle")
got = [(want, cut, run("cat", "f", "--at", cut)[1]) for want, cut in cuts]
verdict(all(answer.get("text") == want for want, _, answer in got), got)
