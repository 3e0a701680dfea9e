"""The only node's clock is 8 s ahead for one edit. Once it is right, Ada edits another file. When those seconds have passed,
she reads it at a time just after her edit. A clock that was wrongly set back leaves the same log, so that time came twice.
Wrong: the read lacks her edit. Right: it is refused, and names an operation at which she finds it. Times before and after
those seconds are read as ever. CONTROL=1 leaves the clock alone, and the read must have it.
"""

from datetime import UTC, datetime

from clocklab import *

now = lambda: (time.sleep(0.2), datetime.fromtimestamp(time.time() - 0.1, UTC).isoformat())[1]
c = lone_node("+0")
ada = c.client("ada")
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
before = now()
misdated(ada, "+8", lambda: ada.read("f").write("new\n"), pack_too=True)
op = ada.land(ada.read("g").write("new\n"), message="Edit").op
moment = now()
time.sleep(8)
read = lambda at: run("cat", "g", "--at", at, "--url", c.url())[1]
got, others = read(moment), [read(at).get("text") for at in (before, op[:12], now())]
is_refused = not CONTROL and got.get("error", {}).get("code") == "ambiguous" and op[:12] in got["error"]["hint"]
verdict((is_refused or got.get("text") == "new\n") and others == ["old\n", "new\n", "new\n"], got, others)
