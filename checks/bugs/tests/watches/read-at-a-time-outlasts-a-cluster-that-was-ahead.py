"""The only node's clock is 8 s ahead for one edit. Once it is right, Ada edits another file. When those seconds have passed,
she reads it at a time just after her edit.
Wrong: the read lacks it. Right: it has it. CONTROL=1 leaves the clock alone.
"""

# Known issue: If the whole cluster's time was ahead, and that time has since come, a read at a time in between lacks the work since the clock was set right. Read at a token or an operation. [wrong answer, race]

from datetime import UTC, datetime

from clocklab import *

c = lone_node("+0")
ada = c.client("ada")
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
misdated(ada, "+8", lambda: ada.read("f").write("new\n"), pack_too=True)
ada.land(ada.read("g").write("new\n"), message="Edit")
moment = datetime.fromtimestamp(time.time() + 0.1, UTC).isoformat()
time.sleep(8)
text = cli("cat", "g", "--at", moment, "--url", c.url())["text"]
verdict(text == "new\n", repr(text))
