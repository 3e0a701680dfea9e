"""A quiet `/v1/watch?wait=true` answers with a token that is older than its `after`.

Input: a program lands a change, and watches another directory from an earlier token, with `after` set to the token of its write. Nothing happens there.
Wrong: the answer's `token` is `since` again, which lacks the write. A program that passes on "the token of your last answer", as
docs/http.md says and examples/http_agent.py does, has lost the promise that it reads its own write on any node.
What is right: the token has at least `after`, as it does without `wait`. This takes 20 s.
"""

import ogv
from wires import Http, up, verdict

admin, http = up(), Http()
since = admin.land(ogv.create("quiet/f", "x\n"), message="start").token
_, _, saved = http.land(create=[{"path": "mine", "text": "y\n"}])
status, update = http("watch", since=since, path="quiet", wait="true", after=saved["token"])
assert status == 200, update
paths = [each.path for each in admin.at(update["token"]).ls()]
verdict("mine" in paths, f"the answer's token is `since`: {update['token'] == since}; it has {paths}")
