"""An agent reads a file. Ada lands an edit of one line. Five seconds later the agent edits that line as it had read it, and says
in the native protocol that it has just checked it. Right: Ada's line stays. `CONTROL=1` does not say so."""

from guards import *

cluster = Cluster()
ada, agent = ogv.connect(), cluster.key("agent", "--agent")
ada.land(ogv.create("f", "1\n2\n3\n"), message="Start")
file = agent.get("file", path="f")
ada.land(ada.read("f").replace("2\n", "ADA\n"), message="Ada").held and unset("Ada's edit is held")
time.sleep(5)
change = {"path": "f", "at": file["token"], "text": "1\nAGENT\n3\n"}
status, draft = agent.call("drafts", {"message": "Stale", "change": [change]}, after=file["token"])
status == 200 or unset(draft)
(operation,) = agent.signed(draft["operations"])

wire, whole = Wire(agent), base64.b64decode(operation["bytes"]) + bytes.fromhex(operation["signature"])
# `Call::Save` with one operation and no receipts, then `checked_ms_ago`, and a zero for each other field.
answer = wire.call(b"\1\1" + sized(whole) + b"\0" + (b"\0" if CONTROL else b"\1\0") + bytes(8))
ada.latest()
text, conflicts = ada.read("f").text, ada.conflicts("f")
conflicts or unset(f"the agent's edit was not saved: {answer}")
verdict("ADA" in text, repr(text), conflicts)
