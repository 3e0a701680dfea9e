"""One HTTP draft decides a conflict, and splices a key file's text into an empty file.
Wrong: the draft is made, and the key is in the tree for good. Right: it is refused, as it is without the decision.
`CONTROL=1` leaves the decision out."""

# Known issue: UNWRITTEN draft-with-a-decision-lands-no-key-file [security]

from story import *

A, B, C = start("ABC")
f, g = files(f="1 2 3", g="")
A.put(f, "1 a 3")
B.put(f, "1 b 3")
secret, at = new_key("spare").read_text(), admin().latest()
change = [{"at": at, "path": "g", "splices": [{"start": 0, "end": 0, "text": secret}]}]
change += [] if CONTROL else [{"at": at, "decide": {"conflict": only_conflict().id, "all": True}}]
C.caller = Caller(os.environ["OGV_URL"], f"{ROOT}/c/ca.pem", C.key)
_, draft = C.caller.ask(target("drafts", {"after": at}), {"message": "Both", "change": change})
"error" in draft or C.post(draft)
lab.verdict(read("g").text != secret, draft.get("error", "the key has landed"))
