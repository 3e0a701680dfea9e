"""An HTTP agent has two signed changes waiting: one with `if_unchanged`, and a plain one that appends a line. Someone changes the
watched file. The agent posts both in one call to /v1/operations, the plain one last, with `"outcome": true`.

Wrong: the status is 200, and `results` calls both durable, though the first is not stored. And `outcome`, which is of
the change that the operations end with, says `"saved": false`, though that one has landed. An agent that makes it again has its line twice.
Right: `results` and the outcome are true of each change, or the call is refused and saves nothing.
CONTROL=1: nobody changes the watched file.
"""

# Known issue: Posting a failed conditional change and a plain one together to `/v1/operations` misreports which of them was saved. [wrong answer]

from desk import *

repo = up()
web = Http()
token = create(repo, {"watched": "w\n", "tested": "t\n", "notes": "n\n"}).token
append = lambda path: [{"path": path, "at": token, "splices": [{"start": 1, "end": 1, "text": "added\n"}]}]
condition = {"since": token, "paths": ["watched"]}
first = web("drafts", {"message": "Tested", "change": append("tested"), "if_unchanged": condition})[1]
last = web("drafts", {"message": "Plain", "change": append("notes")})[1]
if not CONTROL:
    repo.land(repo.read("watched").append("more\n"), message="Meanwhile")

status, answer = web("operations", {"operations": web.sign(first) + web.sign(last), "outcome": True})
files = tree(repo)
durable = [each["op"] for each in answer.get("results", []) if "op" in each]
absent = [op[:12] for op in durable if web("operation", id=op, after=repo.token)[0] == 404]
has_landed, said = "added" in files["notes"], answer.get("outcome", {}).get("saved")
verdict(
    not absent and said in (None, has_landed),
    f"status {status}; called durable and not stored: {absent}; the last change has landed: {has_landed}; its outcome says saved: {said}",
)
