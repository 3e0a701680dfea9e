"""`GET /v1/outcome` ignores `at`.

Input: a change is held at token T. A decision then drops it. A program asks for `/v1/outcome?id=OP&at=T`.
Wrong: the answer is the present one: `held` is false, the fate is `settled`, and the token is a later one.
What is right: openapi.json gives this call `at`: "The answer has exactly its operations". So `held` is true, or `at` is refused.
"""

import ogv
from wires import Http, up, verdict

admin, http = up(), Http()
read = admin.land(ogv.create("f", "x\n"), message="start").token
admin.land(admin.read("f").write("first\n"), message="first")
draft, _, saved = http.land(change=[{"path": "f", "at": read, "text": "second\n"}])
assert saved["outcome"]["held"]
admin.latest()
admin.decide(admin.conflict(saved["outcome"]["conflicts"][0]), drop=True)
status, then = http("outcome", id=draft["op"], at=saved["token"])
verdict(status == 400 or then["held"], f"status {status}: {then}")
